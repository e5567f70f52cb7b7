# Failures changed their kind between a node of 0.4.1 and a later one

**A wrong answer, in releases 0.5.0 and 0.6.0. Found by** the independent promise check, in a rolling upgrade from 0.4.1 under load.

**How it showed.** 4 of 60,000 plain commits raised `ConditionFailed`, though they had no condition. A condition that did fail could come back as another error.

**Cause.** A failure travels between nodes as its kind's ordinal. 44e86ccf put `NO_REPLICA` in the middle of the enum, right below a comment that forbids it, and so shifted five kinds by one.
The simulation's upgrades run one build under two version numbers, so they cannot see a change of numbering.

**Options.** Moving the constant to the end would only move the bug to upgrades from 0.5.0 and 0.6.0. A new wire version would end upgrades without a stop.
The cluster's version alone does not tell the two numberings apart, since a cluster of 0.6.0 may not have finished its upgrade.

**Fix.** The catalog stores the highest version that each node speaks, so a node numbers a failure as its peer does. That row can be stale for a moment after an upgrade,
so a failure also carries its present number in a field that earlier releases ignore, and two new nodes need no such knowledge.

**What is left.** Nodes of 0.4.1 beside nodes of 0.5.0 or 0.6.0 still have the bug, which no later release can change. So upgrade from 0.4.1 straight to 0.7.0.

**Cost.** A look at the catalog's version for each failed call.

**Test.** `FrameTest` has copies of both released lists. The other enums whose ordinals are sent or stored were compared with 0.4.1's, and have only grown at their ends.
