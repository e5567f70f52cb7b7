# Bugs: old, full and damaged disks

| Entry | Bug |
| --- | --- |
| [absent-founders](absent-founders.md) | Nodes that had stopped became founders |
| [bad-sector-halts](bad-sector-halts.md) | A bad sector halted its node at every start |
| [boot-beside-a-dead-voter](boot-beside-a-dead-voter.md) | A shard waits after a boot while another voter is down |
| [catalog-copy-ahead](catalog-copy-ahead.md) | A copy of the catalog stayed wrong until the catalog had overtaken it |
| [catalog-copy-parts](catalog-copy-parts.md) | A copy of the catalog kept rows that the catalog had forgotten |
| [cold-copy-meets-its-tally](cold-copy-meets-its-tally.md) | A local cluster's folder and its tallies in memory went separate ways |
| [commits-given-up](commits-given-up.md) | Three choices of an operator give up acknowledged commits |
| [compressible-shard-without-room](compressible-shard-without-room.md) | A shard of compressible props never refills a disk that would hold it |
| [copies-without-room](copies-without-room.md) | Copies without room filled the disk, or repeated for ever |
| [damage-at-opening](damage-at-opening.md) | Damage that the store met as it opened cost the whole node |
| [damage-told-by-its-text](damage-told-by-its-text.md) | A file that did not open halted its node at every start |
| [drain-fills-the-disk](drain-fills-the-disk.md) | Draining a stage could fill the disks to the last byte |
| [drained-stage-keeps-room](drained-stage-keeps-room.md) | A drained stage kept its room |
| [flush-returns-early](flush-returns-early.md) | A flush that overlapped another could return before its data was on disk |
| [foreign-folder](foreign-folder.md) | One folder of another cluster made the healthy nodes set their data aside |
| [former-machine](former-machine.md) | A node that returns to a former machine can pass an old volume for current |
| [founding-anew-unexplained](founding-anew-unexplained.md) | Founding anew with the same certificates failed without the cause |
| [healthy-before-the-seal-is-renewed](healthy-before-the-seal-is-renewed.md) | Healthy before the seal was renewed |
| [log-not-scrubbed](log-not-scrubbed.md) | Nobody read the log until the next start |
| [missing-content-file](missing-content-file.md) | A missing file of content halted the node instead of being repaired |
| [moved-during-refill](moved-during-refill.md) | A cluster that was moved during a refill never started |
| [old-folder-without-replicas](old-folder-without-replicas.md) | An old folder of a node without replicas accepted a revoked token |
| [pruning-on-full-disk](pruning-on-full-disk.md) | Deleted entities never left a full disk |
| [purge-frees-no-large-content](purge-frees-no-large-content.md) | A purge of large contents freed nothing on a full disk |
| [refill-beside-set-aside](refill-beside-set-aside.md) | A node over half full cannot refill beside its set-aside data |
| [repair-without-room](repair-without-room.md) | A repair on a half-full disk never ended |
| [replaced-witness-erases](replaced-witness-erases.md) | A witness that had been replaced erased the commits that a rollback had lost |
| [resumed-with-memory](resumed-with-memory.md) | A machine that resumes with its memory can lose a commit |
| [returned-disk-waits](returned-disk-waits.md) | A disk that comes back waits for a peer that has a new one |
| [returned-disk](returned-disk.md) | A disk that came back was erased |
| [rolled-back-volume](rolled-back-volume.md) | A volume that was rolled back elected a log without acknowledged commits |
| [scrubbed-damage-stays](scrubbed-damage-stays.md) | A damaged segment of the log stayed on a node that was cut off |
| [second-founding](second-founding.md) | Seeds on new disks founded a second cluster |
| [segment-for-each-start](segment-for-each-start.md) | Each short life left a segment behind |
| [short-log](short-log.md) | A node with the only copy served on from a short log |
| [snapshots-show-half-a-commit](snapshots-show-half-a-commit.md) | Snapshots of different moments show part of a commit |
| [stale-only-copy-mark](stale-only-copy-mark.md) | A folder from just after a revival halted its node at every start |
| [stop-mark-in-emptied-folder](stop-mark-in-emptied-folder.md) | A node that was stopped after its folder was emptied never started on it |
| [store-made-anew](store-made-anew.md) | A store without `CURRENT` was made anew and purged |
| [upgrade-fills-disk](upgrade-fills-disk.md) | The upgrade filled the disk with props that had been compressed |
| [vacated-space](vacated-space.md) | Replicas that left freed no space |
