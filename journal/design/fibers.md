# Fibers on lanes

**Problem.** Commit, fork, collection and sync are long protocols with many waits, and all of them must
run in a seeded, single-threaded simulation.

**Options.** These were weighed, not built and timed.

| Option | For | Against |
| --- | --- | --- |
| State machines or future chains | No special runtime | Every loop with a wait in it turns inside out. Most of the product is such loops |
| Virtual threads | Public API, blocking style | Shared state needs locks, and the simulation would not test them. The scheduler cannot be replaced without reflection, and a thread gives way at any contended lock, so "atomic between awaits" does not hold |
| Continuations on event loops | Blocking style, no locks, the same interleavings in production and simulation | `jdk.internal.vm.Continuation` is not public API |

**Choice.** Continuations. The dependency on the internal class is one file (`Fiber`) and one
`--add-opens` flag; the server requires Java 25 anyway, and the clients do not use it. If a later JDK
removes the class, `Fiber` can be written again on virtual threads that pass a baton.

**Cost.** A store read that misses the cache blocks its whole lane. Scans are therefore paged, and the
long ones run on worker threads.
