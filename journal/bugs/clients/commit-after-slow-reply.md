# A commit after a slow reply was refused, and a late one outlasted its timeout

**Found by** two models, testing independently. After a read that took 8 s of its 10, or a pause of the client, a small commit was `Unavailable` on a healthy cluster, where 0.2.0 made it.
And a commit that had lain 6 s in a frozen node, which then froze again, ended after 16 s.

**Cause.** Both came with [dated requests](../transactions/late-commit.md). A client takes the time in a reply for the present, so after a slow reply its next commit looks as late as the reply was, and the node charged that to the commit.
The node also was the one to limit a resent commit to the rest of its time, while the client began a new timeout.

**Fix.** Only the client knows how much time is left. The node answers a commit that looks late with `unfinished` and `late`, and charges nothing. That reply sets the client's reckoning right,
and the client sends the commit again within its first timeout. Having clients keep their best earlier reckoning was dropped, since one that runs ahead puts a node's clock in doubt.

**Cost.** One more round trip for such a commit, and one field.

**Tests.** `RealTimeOrderTest.aCommitAfterASlowReplyIsMade`, `FailoverTest.aCommitThatCameLateIsSentAgainWithinItsFirstTimeout` and its namesake in `test_outcomes.py`.
