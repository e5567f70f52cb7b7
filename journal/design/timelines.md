# Timelines: telling a cluster's histories apart

## The problem

A snapshot is named by its cluster, branch and stamp. A cluster that is put back from a copy of its folders, or revived, gives the same names to other graphs. Sync must not build on the wrong one, and a merge must not
take it for a base.

Up to 0.3.2 this was inferred from the stamps of plans, that is of syncs, exports and backups. The time between two plans in which the cluster had stopped was a "pause", and whatever had been sent in a pause was lost.
That told *that* a snapshot was lost, but not *where* its history had parted. Five bugs were mended by more inference, and two stayed open:

- Home runs on an older copy, a partner forks a study, and home gets its newer folders back. If those had made no plan, this looked like an ordinary rescue, and the study's merge
  [deleted the newer commits](../bugs/sync/rival-histories.md). On three real nodes of 0.3.2 the merge succeeded, and the entity was gone.
- A parent that was [restored only up to a fork point](../bugs/sync/restore-forgets-lost-history.md) passed for lost.

## Options

| Option | Result |
| --- | --- |
| Never take the cluster's own snapshot for the base of a lost history | One line, and it closes the loss. It also refuses every ordinary rescue, which is the one way to get lost commits back by a merge. Not shipped |
| Compare the own snapshot with the lost copy | Not built. A version that the copy lacks may have been overwritten or pruned there, so it is another guess |
| Put the timeline into every snapshot's name, as a restore does with a new segment | Not built. Merges' markers are stored in the data under the old names, and each restart would add a segment to every branch |
| Record timelines beside the names, as PostgreSQL does for its log | Chosen |

## The design

The catalog draws a timeline with each era of the clock and each revival (`Timelines`). It has a random id, its parent, and two stamps:

- `sent_until`, the parent's last plan. It decides whether a snapshot is lost. It comes from the catalog alone, so it is there at once and is exact.
- `parted_at`, the last commit that any shard had inherited. It decides whether a base is safe: one from another history serves only if it has no commit above that (`merge/RivalHistories`).

Each stop of a run, and each ancestor that a run only lists, names the first timeline that vouches for it. Receivers keep the tree of all timelines that they have heard of (`TimelineTree`), and a cluster's present history is the one that sent last.
The check of a base does not rest on that choice. It compares the base with the snapshot by which each side holds it, so it also works where two partners' tokens have told different things.

## Wrong guesses

- **That the start of an era would do for the parting.** It is the shards' ceiling, which runs ahead of the last commit. With a snapshot of a running machine, the original's commits of the next moment would pass for shared.
  Two starts from one folder also get different values if a restart is fast. So shards now record their last commit, and the era that it was made in. This was seen by reading.
- **That every era gets recorded.** The steward takes a second, and commits do not wait for it. A commit from an unrecorded era would pass for the parent's, so it is left out of `parted_at`. That can only refuse a merge.
  A plan waits up to 5 s for the shards to enter a young era, so that its runs carry the final stamp.
- **That a copy's descent says who may judge it.** A cluster can pass on a mirror of its own lost snapshot. Judging that by the sender's history made a backup wait for a base that it had just loaded.
- **That a study always brings its fork point.** It may travel as a difference from a later snapshot. On real processes, a study of a history that 0.3.2 had lost was then merged unchecked. Listed ancestors now name their timelines too.

## Bounds

Only timelines in which something was sent can be named by a snapshot. The others are folded into their successors once 32 newer ones exist, so a node that restarts in a loop costs nothing: after 100 restarts the list had under 40 entries.
It holds 1,024 at most, of about 50 bytes each. A run lists the timelines since its base, usually one or two, and 64 more if it has none. Wherever a link is missing, two timelines share nothing.

## Cost

- A study of a history that an earlier release lost is no longer merged, since nothing says where it parted. 0.3.2 merged it, rightly in an ordinary rescue and wrongly after a return to newer folders.
- Folders of an earlier release count as one history only if they end in the same commit. So a rescue onto a copy from some time before the upgrade is refused too.
- The code did not shrink. The inference is gone, but the ranges that earlier releases stored still have to be read and handed on, and the tree is new.

## One stamp for each shard

`parted_at` alone took the newest shard's word for all, and [a commit between the snapshots of two nodes was undone](../bugs/sync/snapshots-at-different-moments.md). So a timeline also has a `Start`: every shard's last commit, and a digest of them.

| Option | Result |
| --- | --- |
| The lowest stamp that any shard had closed | Not built. An idle shard closes nothing, so it would refuse most rescues. Entries that are logged before the era is known also overstate it |
| The time at which each node stopped | Not built. It is stored only every 2 s, and says nothing of commits in flight |
| Each shard's stamp, applied to that shard's records | Not built. A base may be a copy on another cluster, with other shards |
| Each shard's stamp, compared between the two starts | Chosen. The histories part at the earliest shard on which the holder fell short |

Runs carry the list, so it is kept for 64 shards and the last 33 timelines, and left out of a run whose base has brought it. Beyond that, equal digests still prove two starts alike. Otherwise they part at `sent_until`.

The first version took a revived timeline's start for unknown. That refused 4 of 4 rescues in which the survivor had missed a restart, and all 4 had worked before. A revived timeline now records the shards' last commits at the steward's next round. That can be too high, which only refuses.

## A timeline that ran twice

A machine that is [rolled back with its memory](../bugs/sync/rollback-with-memory.md) never starts. The cluster learns of that when another shows it a plan of its own timeline that it never made (`Rollbacks`).
A take-over stores the range as the timeline's `Rollback`, and draws a new timeline. A merge before any take-over works the same range out from the study's runs.

- Lowering `sent_until` would have been simpler, but backups judge their chain by it, and other partners' mirrors would have passed for lost. So the range lists the cluster's own plans as exceptions.
- The clock goes back with the memory, so both runs use the same stamps, and the cluster's last plan may be from after the rollback. The runs are only known to share the last plan that the mirror holds too.
- The range is stored before the take-over moves the clock. The timeline of that leap would make it look like a return to a copy.
- Drawing a timeline after each suspected suspension was rejected by reading: any client with a wrong clock raises that suspicion, and would use up the list.

## Witnesses: when no record says where two histories parted

A rollback with memory, a commit and a restart leave the very timelines of a return to a snapshot of the disk. `parted_at` then includes that commit, and a rescue undid it. So `parted_at` is only an upper bound,
unless both histories have a start from the same commits, as after a cold copy.

| Option | Result |
| --- | --- |
| Trust only the last sync that both have | Not built. It refuses every rescue in which the source committed between that sync and the snapshot, which is nearly all |
| Send every commit's stamp, or a filter of them, with each sync | Not built. It is exact, and makes the nightly sync grow with the commits instead of the changed records |
| Refuse if the lost copy has an older version than the base | Not built. It misses a record that both runs wrote |
| Demand a *witness* wherever the two differ | Chosen (`merge/Witnesses`) |

Copies keep their versions' stamps, and a stamp names the shard that issued it. A version that both snapshots have, with one key, stamp and value, shows that both had that shard's log up to there.
That answers the objection in the first table: a version which the copy lacks was overwritten there if a later one of its shard has a witness. If none has, the merge is refused.
A record of which the base has no version may have had a deletion that is pruned. It passes only if every shard is proven to its end, or up to the horizon.

- `sent_until` looked like a safe place to start the scan. It is not, since a backup after the rollback raises it past the new commit. So the whole base is read.
- A study that travels as a difference from a later mirror shows that mirror's stamps, which would be false witnesses. So a study now brings its fork point if that is lost, and a view that stands on anything later has no witnesses.
- Letting `--prefer source` pass the refusal was rejected. It would give up the source's props without listing them. `--allow-unrelated` is the way forward instead, and lists each as a conflict.

The cost is a refusal where the lost history overwrote all that a shard's last surviving commits wrote. Those rescues used to work. The two clusters then hold the same records and timelines as after the harmful rollback.
Ordinary syncs and merges pay nothing for this check.

## Marks on the shards: a catalog that is newer than a shard

The catalog alone vouched for what was sent. If its snapshot was from after a sync and a shard's from before, the mirror kept a commit that the source lacked.

| Option | Result |
| --- | --- |
| Compare digests before each sync | Not built. It reads the whole graph every night |
| A take-over always sends the whole state | Not built. Ordinary syncs, exports and backups would stay wrong, and nobody would know to take over |
| Record each shard's last commit with the plan, and compare at the next era | Not built. A commit in an era too short to be recorded would hide the gap, and a resume with memory has no era |
| Each shard logs the plan's stamp before the catalog does | Chosen (`ShardMarker`, `SentMarks`) |

A mark names the one that the catalog expects, and a shard that lacks that one stays where it is. So a plan that dies halfway cannot wipe out the sign. The loss is recorded as a revival's is, and mirrors, files and backups need nothing new.

The first version checked only in plans. A test then merged a study before any sync, and the merge left the lost commit out without a word. So a merge of a copy that descends from a branch of this cluster checks that branch's shards too.

A plan costs two more small log entries on each shard of its branches and their ancestors, and one more catalog read and update, whatever the size of the data. Those shards need a leader, also the ancestors'.
A shard that lacks a mark counts as having lost something even if it was idle, and the loss applies to all branches, as after a revival.

A partner had the same fault. With an incoming sync between its snapshots, its mirror lacked records for good, in 8 of 8 seeds. So publishing marks the mirror's shards too, at the same price for each round of up to 1,000 runs.
So does each call that stores chunks, for the shards that those lie on, since the snapshots may fall within one long sync.
A loss quarantines their mirrors, as a revival does. Readers [check a shard before they use it](../bugs/sync/mirror-read-before-its-check.md). For what nobody reads, the sync janitor checks all marked shards once in each era.
Its first version found nothing in 7 of 8 seeds, because the node's copy of the catalog was still behind. Every check now refreshes that.

## What it does not cover

- A partner whose nodes are all resumed with their memory, from different moments. No era begins, so a lane may remember a mark that the shard no longer has.
- Snapshots with no sync or backup between them. Writable branches are then [quarantined only if a commit is left in part](../bugs/disks/snapshots-show-half-a-commit.md).

## Tests

`TimelinesTest` lets a source and its restored heirs wander between cold and hot copies, and merges studies of all their histories on both sides. Each merge must be refused, or keep every entity of both.
It passed 190 seeds with heirs and 190 without. With the check of the base left out, 4 of 24 seeds fail.
`RivalHistoriesTest`, `RestoredRescueTest`, `AfterRecoveryTest`, `LostStampTest`, `TwoHistoriesTest` and `RunningCopiesTest` have the staged cases.
`MergesAcrossRestartsTest` checks that restarts and power cuts alone refuse no merge between a source and its partners.
