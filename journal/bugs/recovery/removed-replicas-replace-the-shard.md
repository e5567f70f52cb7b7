# Removed replicas that came back on old disks replaced the live shard

**Found by** a model that tested the fixes of recovery independently. It came with them, so no release has it.

**How it showed.** `main` moved to three other nodes, and took a commit. Its former nodes came back on snapshots from before the move, and were restarted twelve times while the new ones were down. When those started, `main` lost the commit, and `status` was clean.

**Cause.** A replica is no longer erased on the catalog's word, so the three old ones were kept, and elected leaders. `ForgottenMoves` took the group with the higher term for the truth, and rewrote a row that was right. Their leader could also add the listed members to its group, and overwrite them.

**Fix.** The row stays if most of the other group's voters are members that this catalog has dealt out, unless the listed members are known to be no group any more. A leader most of whose voters are unlisted changes no members.

**Not chosen.** The incarnation alone is no proof. A node's last one rises when any forgotten move is corrected, so a second shard's move would then never be. Applied indexes are no better than terms, since each election adds an entry.

**Cost.** None in a healthy cluster. If the catalog has gone back too, [two groups](two-groups-of-a-moved-shard.md) still lose commits.

**Test.** `MovedShardRollbackTest.removedReplicasThatComeBackOnOldDisksNeverReplaceTheShard` failed on all three seeds before the fix.

**Open beside it.** `revive --give-up-shard` is refused while a node keeps a replica that has applied its own removal: the planner counts it as a replica, and cannot start from it. That has no test.
