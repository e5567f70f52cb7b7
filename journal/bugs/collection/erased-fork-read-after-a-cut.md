# A node that came back read an erased fork wrongly

**A wrong answer. Found by** a model that played `DeadNodeTest` on a second seed, before any release. One seed of eight failed.

**How it showed.** A node was cut off until it was [given up](../../design/dead-nodes.md). Meanwhile a fork was deleted and erased, and its parent pruned the versions that it had held.
Just after the heal, a weak transaction on that node read the fork, and got an entity without one of its props.

**Cause.** The node's catalog and its own replica of the fork's shard still had the fork. It had no replica of the parent's shard, and asked one that had pruned. Reads of a tag carry the catalog's version for this reason, but reads of what a fork inherits did not.
Before, that took a node that was away for a day or retired.

**Fix.** A node that has not heard the catalog for two minutes reads inherited records by scans that carry its version. A replica that has pruned by a later one refuses, and the node catches up and finds the fork gone.
The rule is in `LayerReader`, so it also covers the scans that fill filters and read ahead. I could not make those give a wrong answer without it, in three attempts.

**Cost.** Such a node does without point reads and their image. If a replica pruned by a catalog that the node just missed, it serves no inherited records from that replica until it hears the catalog.
The two minutes are measured by the node's own clock, like those of the check on its commits.

**Test.** `DeadNodeTest.aNodeThatComesBackShowsNoErasedForkThoughItMustAskOthersForWhatThatInherited`, which failed on two seeds of four.
