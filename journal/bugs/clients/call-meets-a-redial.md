# A call that met another thread's redial threw a foreign exception

**How it showed.** One CI run failed when `up` ended with "error: Resolution is pending". The same commit had passed before.

**Cause.** The Java client puts a failed gRPC channel to sleep, so that it dials again without a backoff. gRPC 1.85 then resets the channel's config selector to a placeholder that throws.
Its `newCall` tests for the placeholder and then reads the selector a second time, so a thread that starts a call just then gets an `IllegalStateException`. `up` asks starting nodes from many threads.

**Fix.** That exception counts as a lost node, and the call is tried again as after any broken connection. Replacing the channel in place of resting it would have left the same race with gRPC's own idle timer.
On the way I found that the channel's idle time of 20 s was declared and never applied. It is now.

**Test.** `OutcomesTest.callersThatRedialOneNodeAtOnceGetOnlyTheClientsOwnErrors`. The window is a few instructions wide: 20,000 calls from 8 threads missed it, and 32 threads hit it within a second.
