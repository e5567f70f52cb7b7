# A revival that only stopped nodes know of takes effect late

**Found by** a model, reading the code.

**How it shows.** The commanding node's proposal reaches one other node, and both die. The operator starts the lost nodes, and the cluster goes on. When the two return, all follow their revival, and a branch that was forked meanwhile is gone. [The earlier entry](late-revival.md) had only reasoned this; it is now staged.

**Cause.** A node adopts a proposal for good, while the others' consent lapses after 10 s.

**Fix.** A node stores its consent. If that lapses with no revival, and the former catalog gets a leader again, the node adds a record to that catalog's list of revivals (`Consents`). The late revival's list then does not go on from the cluster's, so nobody follows it. The record's id is the negated id of the revival, by which the returning nodes know that they are the ones to turn clients away.

**Considered.** Claims that hold until an admin calls them off. That needs a new command, and does not stop the staged case, in which the two lost nodes are the catalog's majority and hold no claim. A third round before the adoption only moves the window, since some node is always the first to adopt. The returning nodes could also set their data aside by themselves. But a revival that did succeed can be called off too, by a node that missed it and meets only the lost ones, and the live cluster would then discard itself.

**Cost.** A flush on each node in a revival of the catalog. The nodes that had adopted it need empty folders, and a shard whose majority they were needs `revive`. A cluster that meets a calling-off of its own revival serves no client until 30 s after those nodes are stopped. The record is of a kind that 0.4.0 reads.

**What is left.** Lost nodes that no consenting node reaches before the others return. That is [the case without a fix](lost-nodes-run-on.md).

**Test.** `LimitsOfRevivalTest.aRevivalThatOnlyStoppedNodesKnowOfDoesNotComeLate`.
