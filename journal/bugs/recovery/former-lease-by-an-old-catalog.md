# A restarted node asked the wrong peers for its former lease

**A loss, and an outage. Found by** a model, testing independently on real processes.

**How it showed.** A replica moved, and two of the shard's nodes were killed and revived without. They started again beside the replica's former node, away from the catalog, and acknowledged a commit that was then lost.
In the other direction, nodes that restarted one by one without the catalog stopped taking commits, though every voter of their shard answered.

**Cause.** A process that starts without the catalog takes up its former lease once all nodes that share a shard with it answer. It took those from its copy of the catalog, which reaches the disk only with a flush, and so after a kill listed the members from before the move. A leader without a lease looked for its successor in the same copy.

**Fix.** Both go by the voters in the replica's log, which is synced. While writing that I found two more holes by reading, so the ping became a question (`PeerConsent`):

- A follower's log can lag behind a move too. So each peer names the voters in its own logs, and those are asked as well.
- The survivor answers a ping after the revival as before it. It now refuses if its catalog has stopped the lease, and first fetches the catalog if it can. A stop from before the lease began does not count, since a crash can bring back a row that was removed.

I did not flush the copy with each change. That would cost every node a flush for each move, and a node that was cut off during the move would still have the old one.

**Cost.** A node that the catalog had marked absent before it was lost gets no former lease. Until the upgrade to 0.7.0 is finished, the voters are only pinged.

**Tests.** `CommitLeaseTest.aRestartAsksTheVotersInItsLogsAndNotThoseInItsCopyOfTheCatalog` and `aRestartTakesUpNoLeaseThatTheCatalogIsKnownToHaveStopped`. The first version of the second passed without the fix: a node that reaches the survivor soon hears of the revival and drops its replica, so its commit went to the right leader. It then had no voters to ask, and took up its lease, so it now looks at its own copy too. No test stages the lagging log, or the moment before a node hears.
