# A revival that only stopped nodes know of takes effect late

**Found by** a model, reading the code.

**How it shows.** The commanding node's proposal reaches one other node, and both die. The operator starts the lost nodes, and the cluster goes on. When the two return, all follow their revival, and a branch that was forked meanwhile is gone. [The earlier entry](late-revival.md) had only reasoned this; it is now staged.

**Cause.** A node adopts a proposal for good, while the others' consent lapses after 10 s.

**The fix that was tried.** A node stores its consent. If that lapses with no revival, and the former catalog gets a leader again, the node adds a record to that catalog's list of revivals (`Consents`). The late revival's list then does not go on from the cluster's, so nobody follows it. The record's id is the negated id of the revival, by which the returning nodes know that they are the ones to turn clients away.

**Considered.** Claims that hold until an admin calls them off. That needs a new command, and does not stop the staged case, in which the two lost nodes are the catalog's majority and hold no claim. A third round before the adoption only moves the window, since some node is always the first to adopt. The returning nodes could also set their data aside by themselves. But a revival that did succeed can be called off too, by a node that missed it and meets only the lost ones, and the live cluster would then discard itself.

**What the first version broke.** I had reasoned that case, and took it for an outage. A model staged it on real processes: after a `revive` that succeeded, the live nodes turned their clients away, and the clients' strong reads went to the side that lacked the new commits. So the command now marks its revival as confirmed in the new catalog before it answers, and so does the acceptance of a branch. A confirmed revival overrules its calling-off, and the other side follows it as in 0.4.0.

**What the second version broke.** A first `revive` failed, and a second succeeded. Lost nodes that had agreed to the first then called that one off, which the confirmation of the second did not overrule. They stayed a rival cluster, served stale strong reads, and acknowledged a commit. Release 0.4.0 passes that script. Retired nodes that had called a revival off ran on too.

**Why it was taken back.** A record that lost nodes can add makes their history part from the live one, and only a history that is merely behind gives way by itself. Each repair left another such case, and each was as bad as the bug.

**The fix.** Nobody can tell whether a silent node has the revival, so the cluster now refuses to build on the answer. A node stores its consent, with the nodes that were to get the proposal and those named as lost (`InterruptedRevivals`). Its doubt ends once each of the former has answered without a claim, or was declared lost, or when any revival reaches it. Until then it calls the lost nodes four times a second. If one answers, both turn clients away for 3 s. No catalog changes, and the rules of who gives way are those of 0.4.0, so the worst that a mistake here can do is refuse.

I first meant to record the doubt in the former catalog. But one lost node can give a shard its majority back while the catalog has none.

**Cost.** One flush for each consent. After a failed `revive`, the lost nodes cannot serve until every node that was to get it is back or declared lost, even if none did get it. It needs version 2. A lost node that no consenting node has reached yet serves as [any lost majority does](lost-nodes-run-on.md). A node that was declared lost must not be started on its folder again.

**Test.** `InterruptedRevivalTest`. It replaces a marked test, which demanded that a fork made in that state survive. The fork is now refused.

**What a model found that tested this fix.** `retire --lost` ended the doubt without a flush, so a crash brought it back, and all nodes refused again. It now flushes (`andStillDoesAfterACrash`). A node that was down during the command needs it once more.
