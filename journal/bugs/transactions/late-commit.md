# A commit that had lain in a frozen node was begun afresh

**Found by.** A model, testing independently.

**How it showed.** A batch of an interrupted import landed half a minute later, and undid the values of the run that had followed.

**Cause.** A request's timeout started when the node read it.

**Fix.** Clients date each batch by the cluster's clock as they reckon it. The time on the way counts against a commit's timeout. A commit that is over 2 s late is answered as unfinished, which a living client answers by sending it again and a dead one does not. So a long timeout is no loophole, and a leap of the clock costs a round trip and no error. The gateway gives the shards its deadline in the same way.

A tester then found that the second copy got a whole new timeout, and that a transaction whose client had given up stayed open and held up collection. The copy now [has what was left](../clients/commit-after-slow-reply.md), and the transaction ends if none comes in 30 s.

**Cost.** A few bytes for each batch. A client that does not date its batches is served as before.

**Tests.** `RealTimeOrderTest.aCommitThatLayInAFrozenNodeDoesNotOutliveItsSender`.
