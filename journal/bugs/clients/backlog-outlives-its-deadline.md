# Calls that waited in the Java client outlived their timeout

It was in no release, and gave no wrong answer.

**How it showed.** In a rehearsal of the whole test, a node was killed while it had a queue. `torture` then found 755 calls that had outlasted their timeout of 3 s.
Those that it listed were of the client that is confined to that node, and had taken up to 46 s. Three nodes on starved cores repeated it twice. A client of a node that was dead from the start did not.

**Cause.** Only a session's tick, every 50 ms, looked at the deadlines of its [backlog](../../design/client-backlog.md). When a session ended, its waiters joined the next one's backlog.
A dead node's session ends as soon as the connection is refused, which is before its first tick. So the waiters went round without a pause, and since each new session had waiters, new calls joined them.

I first suspected the JDK's timer, since the calls ended in bursts. A class histogram settled it: the number of waiters grew with that of the stalled calls.

**Fix.** The end of a session counts as a failed attempt for its waiters, as it does for its calls. They pause, prefer another node, and give up at their deadline. The first such move is still immediate.

**Test.** `OverloadedNodeTest.theyRunOutOfTimeIfItDiesAndThereIsNoOther`.
