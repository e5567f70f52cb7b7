# Bugs: revival of shards and of the catalog

| Entry | Bug |
| --- | --- |
| [accepted-fork-of-a-deleted-branch](accepted-fork-of-a-deleted-branch.md) | An accepted fork of a deleted branch could not be backed up |
| [campaign-repeats-a-refused-change](campaign-repeats-a-refused-change.md) | The campaign's users repeated a change that a quarantine had refused |
| [catalog-needs-every-shard](catalog-needs-every-shard.md) | The catalog cannot be revived if a shard has no replica left |
| [catalog-rolled-back-whole](catalog-rolled-back-whole.md) | A catalog whose disks have all gone back overwrites newer copies |
| [copy-set-aside-as-a-peer-returns](copy-set-aside-as-a-peer-returns.md) | A copy of the store was set aside just as the silent peer returned |
| [dropped-entry-returns](dropped-entry-returns.md) | A revival brings back an entry that never committed |
| [fork-gets-a-lost-id](fork-gets-a-lost-id.md) | After `revive`, a new fork showed the records of a lost one |
| [fork-rebased-onto-a-lost-rebase](fork-rebased-onto-a-lost-rebase.md) | A revival left a rebased fork without its parent's work |
| [former-lease-by-an-old-catalog](former-lease-by-an-old-catalog.md) | A restarted node asked the wrong peers for its former lease |
| [half-a-commit](half-a-commit.md) | `revive` left half a commit |
| [id-of-a-lost-fork](id-of-a-lost-fork.md) | A new fork passed for the lost one whose id it had |
| [late-acceptance](late-acceptance.md) | A late `--accept-branch` ended a later quarantine |
| [late-revival-names-an-expired-stamp](late-revival-names-an-expired-stamp.md) | A late revival named a kept stamp that could not be read |
| [late-revival](late-revival.md) | A revival took effect long after its command had failed |
| [load-lowers-other-branches-stamps](load-lowers-other-branches-stamps.md) | A revival beside somebody else's import dropped a fork's rebase, commits and tags |
| [lost-majority-returns](lost-majority-returns.md) | Lost nodes that return together serve the state from before a revival |
| [lost-nodes-run-on](lost-nodes-run-on.md) | Lost nodes that run on acknowledge commits that are set aside |
| [lost-nodes-serve-stale-reads](lost-nodes-serve-stale-reads.md) | After a revival, lost nodes served stale strong reads without end |
| [merge-across-a-revival](merge-across-a-revival.md) | A large merge went on across a revival |
| [one-lost-shard-refuses-all](one-lost-shard-refuses-all.md) | One shard without a replica made `revive` refuse the whole cluster |
| [quarantined-base-blocks-a-backup](quarantined-base-blocks-a-backup.md) | A quarantined branch held up the backup of a whole one |
| [rebase-taken-back-drops-later-work](rebase-taken-back-drops-later-work.md) | A revival dropped the commits and tags of a fork whose own shard had lost nothing |
| [refused-connection-taken-for-death](refused-connection-taken-for-death.md) | Behind a firewall that rejects connections, a revival did not wait |
| [removed-replicas-replace-the-shard](removed-replicas-replace-the-shard.md) | Removed replicas that came back on old disks replaced the live shard |
| [replicas-erased-on-an-old-catalogs-word](replicas-erased-on-an-old-catalogs-word.md) | Healthy nodes erased every replica of a shard whose move the catalog had forgotten |
| [restart-forgets-counted-commits](restart-forgets-counted-commits.md) | A restart lowers a branch's count of commits. *Open* |
| [restart-lowers-the-kept-stamp](restart-lowers-the-kept-stamp.md) | After a restart, a survivor's kept stamp lay below commits that all replicas had |
| [retire-lost-was-half-a-revival](retire-lost-was-half-a-revival.md) | `retire --lost` let the catalog go on from an old log, and left out most of a revival's steps |
| [revival-after-a-rebase](revival-after-a-rebase.md) | A revival whose survivor had missed a rebase lost all of the branch's commits |
| [revival-brings-back-pruned](revival-brings-back-pruned.md) | After `revive`, a deleted tag or branch comes back and is read wrongly |
| [revival-on-stopped-nodes](revival-on-stopped-nodes.md) | A revival that only stopped nodes know of takes effect late |
| [revival-waits-for-the-clock](revival-waits-for-the-clock.md) | `revive` asked for a clock that was waiting for the lost nodes |
| [revive-orphans-a-child](revive-orphans-a-child.md) | After `revive`, the child of a split that the catalog missed cannot be reached |
| [revive-refuses-a-dropped-childs-parent](revive-refuses-a-dropped-childs-parent.md) | `revive` refuses a shard whose child came and went unknown to the catalog |
| [revive-reports-its-plan](revive-reports-its-plan.md) | `revive` said that a shard could not be revived, and revived it |
| [revived-catalog-forgets-a-run](revived-catalog-forgets-a-run.md) | A partner's revived catalog forgot a run, whose records then showed in the mirror |
| [revived-only-copy](revived-only-copy.md) | A revived shard passed for one with all its replicas |
| [revived-shard-misses-the-version](revived-shard-misses-the-version.md) | A revived shard kept the cluster's former version for good |
| [revoked-admin-revives](revoked-admin-revives.md) | A revoked admin could still revive shards and accept branches |
| [rival-revivals](rival-revivals.md) | A second revival that missed the first mixes two histories |
| [split-at-an-unlisted-child](split-at-an-unlisted-child.md) | After `revive`, a split at the start of an unlisted child makes a shard without data |
| [split-listed-before-a-follower-has-it](split-listed-before-a-follower-has-it.md) | A split was listed before a follower had applied it |
| [split-missed-by-revival](split-missed-by-revival.md) | The child of a split that a revival missed kept its parent from coming back |
| [stale-reads-while-shards-are-compared](stale-reads-while-shards-are-compared.md) | Weak reads were 28 s old after a power cut, with no partition |
| [stray-hold](stray-hold.md) | A branch took no commits after a revival, although it was accepted |
| [two-groups-of-a-moved-shard](two-groups-of-a-moved-shard.md) | A shard that moved, and whose former nodes went back in time, loses a commit without a report |
| [two-restarted-nodes-refuse-weak-reads](two-restarted-nodes-refuse-weak-reads.md) | Two nodes that restarted in a cut refused all weak reads |
| [undeleted-branch-loses-its-kept-stamp](undeleted-branch-loses-its-kept-stamp.md) | A branch that was undeleted after a revival lost its kept stamp |
| [up-fails-in-quarantine](up-fails-in-quarantine.md) | `up` failed while `main` was quarantined |
| [waiting-taken-for-a-cut](waiting-taken-for-a-cut.md) | Weak reads were old while all nodes were connected |
| [weak-reads-without-a-lease-slow-and-old](weak-reads-without-a-lease-slow-and-old.md) | Without a lease, weak reads took seconds each and lacked the client's own commits |
