# Corner cases of sync, backup and revival

As of 0.6.0. The manual has today's rules for [sync](../../docs/reference/sync.md), [backups](../../docs/guide/backup.md) and [failures](../../docs/reference/failures.md).

## Lost histories

Such a fork can be [brought home](../../docs/guide/sync.md#bringing-a-study-home), and its merge restores the lost commits. After a cold copy or a revival, its base is the source's own snapshot at the lost stamp.
So merge within the source's retention, or sync to the partner directly within that time: the source then keeps the snapshot, also in its backups.
Until the fork has been merged there, the partner refuses merges between it and a mirror of the source's present history.

A source may also return to a history that it had given up, by its newer folders or backup. If that has commits from between the copy and a study's start, the study
has no base with it, and its merge is refused.

After a revival or a return to a snapshot of running nodes, nothing records which of the source's commits the lost history had. So the merge reads both snapshots whole and checks.
Wherever they differ, the lost one must have a record from the commit that wrote the source's value, or from a later commit of the same shard. Otherwise the merge is refused, since that value may be newer than the parting.
This also refuses a harmless case: the lost history has overwritten all that a shard's last surviving commits wrote, as it would a busy counter.

If a merge is refused for having two histories, take the study's changes with `diff` or `export`, or merge with `--allow-unrelated`. That uses an empty base, so every value that differs is a conflict,
and what only one side has removed stays or comes back. Later merges of that study are ordinary ones.

A second fork of the same mirror brings its own changes, and only those lost commits that came after the first fork's start. If the two come from different lost histories, the second is refused in the same way.

With files, it is `--apply` that refuses, and the set has to be exported again with `--take-over`. The source itself refuses a `--since` from the history that it lost.
An export after a revival is larger if a fork's start may be among the lost commits, since it then carries the parent's state for that fork too.

| Case | What happens |
| --- | --- |
| Years of restarts | A cluster keeps 1,024 timelines: the last 32, and the earlier ones in which it made a sync, export or backup. An older snapshot counts as lost: its mirror needs `--take-over`, and a merge that rests on it may be refused. |
| A partner that was not synced for long | A whole state lists the last 64 timelines. If the partner has heard of none of them, it takes its older snapshots for lost too. |
| Snapshots of running nodes, taken at different moments | A study is refused if its history lacks a commit that the source has on any shard. With commits on more than 64 shards, a rescue can only rely on two starts from the same folders, or on a source that has not restarted between the snapshots and the lost sync. |
| A sync, export or backup between the snapshots of two nodes | The shards that it reads log its stamp. The next one to read a shard that lacks this stamp records a loss, as do the merge of a study and a check about a minute after a full stop. All that was sent after the shard's own last stamp then counts as lost: mirrors need `--take-over`, `--since` is refused, and a backup is a full one. The shard's branches may hold part of a commit, so they are [quarantined](../../docs/reference/failures.md#quarantined-branches) at its last stamp. |
| A sync that arrived between the snapshots of a partner's nodes | A shard serves a mirror, or a fork of one, only after it has shown the stamp of the sync that brought that snapshot. If it lacks the stamp, its branches and mirrors, and the forks of their damaged snapshots, are [quarantined](../../docs/reference/failures.md#quarantined-branches), and the next sync sends the mirrors' whole state. The others wait for an admin. |
| A snapshot of a machine with its memory | Without a [generation counter](../../docs/reference/failures.md#after-a-boot), resuming it is no start, so the cluster learns of the rollback from a mirror or study that has a sync which it never made. Such a mirror needs a direct take-over with an admin's token on the source, which draws the timeline. A study is then rescued if the source has no commit between its last sync to that mirror and the study's start. If the source restarts first, this counts as a return to a snapshot of its disk, and the merge [checks the records](../../docs/reference/sync.md#a-mirror-that-is-ahead). |
| A rescue after many restarts | Merge it before the source has restarted 32 more times. Later it may be refused. |
| Snapshots that release 0.3.2 or an earlier one sent | They sync and merge as before, unless that release had recorded them as lost, or they are newer than all that the source has sent. Nothing says where such a history parted, so its studies are not merged. |

## Exports of mirrors

An export of mirrors prints the newest of their stamps, and `--since` takes each mirror on from where that export left it. The source remembers this for the last 32 such stamps.
If several exports printed the same stamp, a mirror on which they differ travels whole.

## Sizes of a sync's steps

The command only deals out ranges of keys. It begins with 16 or more at a time, and goes up to three for each lane, or 1,024, unless that slows them down. If the command ends, so does the sync.
Each of the partner's nodes has its own queue and share of those, for the shards that it leads. So shards that have lost their majority hold up only their own chunks.
A run's first chunk tells its size. Before the rest travels, a large new mirror is split into shards of at least 32 MiB or 100,000 records, up to two for each node.
From six on, they are moved to all copysets while they are empty, which takes a few seconds. Up to 128 small runs travel in one call, and on
both sides they look up their parent's values together, in key order. Each lane serves four pages of sync, diff
or check at a time and writes 2,000 records to a log command, so that commits get their turn. Packing and checking chunks gives way to the node's clients, like other [background work](../../docs/design/load.md).

## Repositories

| Case | What happens |
| --- | --- |
| `--keep TIME` | A new chain begins when the present one is that old. A chain is removed once all its backups are that old, by both the command's clock and the cluster's, so up to twice that time is stored. The last chain always stays, and the command reads all of it back before it removes another. If that finds damage, it first makes a full backup. A chain of which nothing can be read is never removed. What failed commands have left is removed after two days, before the backup begins. Other chunks without an index stay for `TIME`, and while a listed backup lacks its base. |
| `--full` | Begins a new chain. So does any backup whose chain lacks an object or has a damaged index, which it names, or which the cluster has no record of, as after a restore. If the store only fails to answer, the backup fails and the next one goes on with the chain. |

Give a cluster that is restored for a drill another path for its backups, since it looks like a real recovery until the original tries to back up again.
The original is then refused, and the repository records that both ran. So it does if another cluster that was restored from the original is refused. From then on `restore` takes the restored cluster's backups only with `--at` and their own stamp,
and `--keep` spares the original's last chain while that keeps trying. One backup with `--take-over`, from the cluster that is in use, ends this for that cluster's backups. A drill's still need their stamps, also if the original was never refused.

## Backups in folders

The cluster records what its last 32 backups hold, and `--since` sends whatever that backup's chain lacks. Usually those are the changes.
A tag or fork that is set on a stamp before the last backup sends its branch again from the backup before that stamp, or
whole if there is none. If `--since` names no backup on record, the command says so and makes a full one.
Each backup takes a folder of its own; one that holds a backup or an export is refused.

The folders may be given in any order. Each name comes back as of
the last backup that was asked for it, by name or by a glob, and stays away if it had been deleted by then. To get such a branch
back, give only the earlier backups.

If a backup in the middle of the chain is not given and no later one needs its files, `restore` brings all else, names its stamp and exits with 1: the branches that only it was asked for are older, or missing. With `--branch`, it does so only if that branch comes from an earlier backup.

A backup that may have commits which a [revival](../../docs/reference/failures.md#a-lost-majority) or a return to a cold copy gave up is not combined with those made after that. It is left out
if one of them was asked for all its branches, as a full backup is, and otherwise the restore is refused. Without them it restores as usual.

A restore is refused before it loads anything if its chunks, once for each replica, are larger than the disks' spare room. The data takes more than its compressed chunks, so a restore can still run out of room. It then stops while there is some left for commits. Add space and run it again, or give it up with `partner forget`.

Backups need not go on from each other. If one branch's snapshots lie in several that do not, the cluster loads each and joins them, which takes room for those copies until retention has passed.

## Revival and quarantine

| A lost node | The wait |
| --- | --- |
| Its machine refuses connections to the port for peers | None, since no process runs there. A firewall that rejects them looks the same, so stop such a node yourself |
| It is silent | Ten minutes from when it was marked absent, or from the command if that is sooner. They begin anew if it reaches the catalog, or the whole cluster restarts |
| It is silent, and the catalog is lost too | Ten minutes from the first run of the command through the same node. There is none for silent nodes that are themselves the catalog's majority |

A rebase that the survivor has missed is taken back, with the commits and tags that came after it. So is the rebase of an older fork onto that branch, even on a shard that lost nothing. Rebase them again once they are accepted.
If the survivor was more than a retention behind, the kept stamp is the last tag or fork point that it has, or there is none.
A merge that is under way begins anew. If it was already committed and may still need records from a revived shard, its target is quarantined at the stamp before it.

Accepting a branch does not accept its forks. The next sync replaces a quarantined mirror, and sends its whole state. A mirror's damaged snapshot is no base for merges, also where a sync or backup has taken it, unless one side is a fork of it. That fork gets the missing records when a snapshot of the branch from after the damaged syncs is merged into it. Until then it merges only into branches that hold a later one, and with other forks of that snapshot. If it had merged a later sync before the revival, merge with `--from-fork-point`.
