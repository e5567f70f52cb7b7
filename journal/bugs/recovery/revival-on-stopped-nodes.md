# A revival that only stopped nodes know of takes effect late

**Still open. Found by** a model, reading the code.

**How it shows.** The commanding node's proposal reaches one other node, and both die. The operator starts the lost nodes, and the cluster goes on. When the two return, all follow their revival, and a branch that was forked meanwhile is gone. [The earlier entry](late-revival.md) had only reasoned this; it is now staged.

**Cause.** A node adopts a proposal for good, while the others' consent lapses after 10 s.

**No fix has been attempted.** The claims would have to be stored, and hold until the revival is adopted or an admin calls it off. That needs a new command, and a dead commander would stop the catalog until it is given. In the staged case the two lost nodes are the catalog's majority and hold no claim, so those that hold one would also have to refuse that catalog.

**Test.** `LimitsOfRevivalTest.aRevivalThatOnlyStoppedNodesKnowOfDoesNotComeLate`, marked as expected to fail.
