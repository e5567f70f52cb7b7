# A weak `put` was refused while strong transactions queued for its entity

**Found by** a model, testing independently.

**How it showed.** Beside 100 threads that each read an entity, worked for 80 ms and wrote it, every weak `put` of another prop failed with `Contended`. A `set` took 0.1 s.

**Cause.** The gateway reads the entity for a `put`. That read queued for a lease behind all older readers, and gave up after half of its time.

**Fix.** In a transaction without strong reads, the first two tries at a commit take a lease only if it is free, and otherwise read without one. The second try of a `put` depends on no prop, so the writers of props cannot fail it. Letting such reads go first in the queue was rejected: each holds its lease for a round trip, so a flood of puts would starve the strong readers.

**Cost.** An edit that does depend on a busy value, such as an `add` that cannot be left to the leader, can waste two tries. It then queues as before, and can be refused as before.

**A wrong guess.** A weak `delete` was refused in the same way, and was expected to stay so, since it reads every prop. But its check ignores their values, so the same rule fixes it.

**Tests.** `WeakAvailabilityTest.aWeakPutCommitsWhileStrongTransactionsQueueForItsEntity`, and the one for `delete` beside it.
