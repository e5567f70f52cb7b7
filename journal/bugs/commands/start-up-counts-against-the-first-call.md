# A command's own start-up uses up its first call's timeout

**Found by** `ArchiveIT`, which failed once on a saturated machine. For a while the test just repeated the command.

**How it showed.** The first `put` on a new cluster ended with "is up, but is overloaded or waits for other nodes".

**Wrong guesses.** A stall of the cluster's first commit, and cold nodes. But the error lacked the "nothing was committed" that a commit's timeout has, and in the runs below a second `put` failed like the first.

**How it was traced.** Three nodes with TLS, the command and some busy loops shared one core, and every JVM logged when it loaded each class. With 8 or 16 loops, all four `put`s failed in their first call, which looks up the branch. Their errors blamed the node too, in other words than the test's. The call's 10 s began before the client had set up TLS and gRPC, and that took all of them. Once gRPC reported that the call had started 5 s after its deadline.

**Fix.** `Database.connect` sets up TLS and the first channel, without dialling.

| Busy loops | First call before | After |
| --- | --- | --- |
| 0 | 2.0 s, 1.8 s | 1.1 s, 1.1 s |
| 8 | Failed twice | 6.5 s, 5.0 s |

The rest is mostly code that only a real connection loads. A machine can always be slower still, and for that commands now have [`--timeout`](no-way-to-give-a-timeout.md).

**Weighed and dropped.** More time for the first call would break the promise that `Unavailable` comes within the timeout.

**Cost.** `connect` takes the time that the first call took, and starts the client's thread.

**Test.** `ArchiveIT` runs each command once again, and allows it 10 s of `FairTime`, which leaves out what a busy machine withholds.
