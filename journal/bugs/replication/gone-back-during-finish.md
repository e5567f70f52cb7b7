# A node that goes back unheard halts when the upgrade is finished

**Found by** a model, reading the code.

**How it shows.** A node starts on the earlier release while cut off. `upgrade finish` succeeds, and the node halts at the new version's entry, with a message that says to run a later release.

**Cause.** The command goes by the release that each node last reported.

**Fix.** The command surveys the nodes, whose reports now name the highest version that they speak. It is `Unavailable` while one that has not retired is silent, or names a lower one. A node that goes back after its answer is like one that goes back after the command, and halts as the manual says.

**Cost.** An upgrade cannot be finished while a node is down, unless that is retired.

**Test.** `MissedUpgradeTest.itGoesOnIfItHasGoneBackToTheEarlierRelease`. The other test of that class finished an upgrade beside a dead node. It now keeps the log's traffic from a running one, which misses the version just the same.
