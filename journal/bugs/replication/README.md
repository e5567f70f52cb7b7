# Bugs: replication and the network

| Entry | Bug |
| --- | --- |
| [failed-dial-taken-for-cut](failed-dial-taken-for-cut.md) | One lost packet passed for a cut, and another program could take dials |
| [full-accept-queue](full-accept-queue.md) | A full accept queue passed for a partition |
| [gone-back-during-finish](gone-back-during-finish.md) | A node that goes back unheard halts when the upgrade is finished |
| [no-leader-after-a-missed-change](no-leader-after-a-missed-change.md) | The catalog had no leader after a missed change of members |
| [node-waits-for-itself](node-waits-for-itself.md) | A node waited for itself after a boot |
| [one-broken-link](one-broken-link.md) | With one broken link, calls were refused although a majority was in reach |
| [restart-deadlock](restart-deadlock.md) | A node that restarted could hang before it served |
| [resumed-shard-goes-unheard](resumed-shard-goes-unheard.md) | After a full stop, weak reads were refused and then stale although every shard ran |
| [rolling-crashes-need-snapshots](rolling-crashes-need-snapshots.md) | Members that were down in turn needed snapshots |
| [skipped-split](skipped-split.md) | A parent's snapshot erased the second copy of its child |
| [taken-back-and-shut-out](taken-back-and-shut-out.md) | A node that had been taken back turned its clients away for 30 s |
| [split-just-before-a-cut](split-just-before-a-cut.md) | A node that was cut off just after a split served no reads of the new shard |
| [two-voters-in-a-move](two-voters-in-a-move.md) | One lost disk stopped a shard that was being moved |
| [unknown-upkeep-skipped](unknown-upkeep-skipped.md) | A replica skipped an admin command that it did not know |
| [some-shards-elect-late-after-a-freeze](some-shards-elect-late-after-a-freeze.md) | Some shards elect a leader late after a machine freezes (open) |
| [read-keeps-a-shard-from-resting](read-keeps-a-shard-from-resting.md) | One read could keep a shard from going back to rest |
| [failure-kinds-shift-in-an-upgrade](failure-kinds-shift-in-an-upgrade.md) | Failures changed their kind between a node of 0.4.1 and a later one |
