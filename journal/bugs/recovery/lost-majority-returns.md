# Lost nodes that return together serve the state from before a revival

Found by a model, testing independently. Two nodes were off during `revive`, and were started on their old folders while the survivor was paused.
They gave old strong reads, and acknowledged commits that were erased when they heard of the revival.

**Cause.** They are a majority of the old groups, and nothing that they can reach knows better. To them, two executions are the same: this one, and one in which all three
nodes stopped and the third never returns. The second must go on.

**Considered.** Making every start wait for all peers, or for an operator, would stop that second execution, which the fault tests and the guarantees demand. The revival cannot leave a mark on machines that are off.

**What changed.** The procedure and the command now say to start lost nodes only on empty folders.

A survivor that is only slow can be told from one that is gone, since its kernel accepts connections. That is the likeliest case: one `up` starts all three, and the survivor has the longest log to replay.
So members that have heard only from others that are starting too wait up to 30 s for such a node, where they waited 1.5 s. The wait has an end because a node may stay frozen.

The lost nodes also erased their replicas on hearing of the revival, though no majority held what those held. Now the catalog's row has the revival's number, and the folder notes how many revivals it has seen.
A node whose replica is unwanted after a newer one applies its whole log, and links its store into `set-aside-*` before it erases anything. On real processes the late commit was in both nodes' copies.
Setting the whole folder aside would have been simpler, but two such nodes can still be the majority of a shard that was not revived. No command reads the copy, and it takes room until an operator deletes it.

A model that tested the copy found two gaps: [a second revival](rival-revivals.md) and [a split that the survivor missed](split-missed-by-revival.md). Both are closed.

**Cost.** If two nodes restart together while the third is frozen, the shards serve after 30 s.

**Closed, as far as it can be.** After a boot a replica now waits for every silent voter, which replaced the 30 s wait. And a revival has an id that every connection checks, so a lost node [learns of it](../../design/revival.md#second-design-collect-plan-apply) from any node that it reaches, and not only from the catalog.
If the catalog was revived, the whole folder is set aside. What is left is nodes that have not booted and reach nobody who knows. To them nothing has happened but the silence of one peer, so that case is outside the fault model.

**Test.** `LostNodesReturnTest`, above all `lostNodesThatBootWhileTheSurvivorIsSilentServeNothingOld` and `aShardsLostNodesThatReachOnlyItsSurvivorAcknowledgeNothingThatIsLost`.
