# A node that goes back unheard halts when the upgrade is finished

**Still open. Found by** a model, reading the code.

**How it shows.** A node starts on the earlier release while cut off. `upgrade finish` succeeds, and the node halts at the new version's entry, with a message that says to run a later release.

**Cause.** The command goes by the release that each node last reported.

**No fix has been attempted.** Asking every node would keep an upgrade from finishing while one is down, and a node could still go back just after its answer. The halt comes before any entry that the node would misread.

**Test.** `MissedUpgradeTest.itGoesOnIfItHasGoneBackToTheEarlierRelease`, marked as expected to fail.
