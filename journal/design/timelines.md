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

Each stop of a run, and each ancestor that a run only lists, names the first timeline that vouches for it. Receivers keep the tree of all timelines that they have heard of (`History`), and a cluster's present history is the one that sent last.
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

## What it does not cover

- `parted_at` is one stamp for all shards. If two histories start from copies in which the shards stopped at different moments, as with snapshots of running nodes, a commit between those moments can pass for shared.
  Only a stamp for each shard would tell. This was seen by reading, and not staged.
- A machine that is rolled back together with its memory never starts, so it draws no timeline. The source still refuses a mirror whose plan is missing from its last 128, but after a take-over merges do not notice, where 0.3.2's did at the source.
  Drawing one after each suspected suspension was rejected by reading: any client with a wrong clock raises that suspicion, and would use up the list.

## Tests

`TimelinesTest` lets a source and its restored heirs wander between cold and hot copies, and merges studies of all their histories on both sides. Each merge must be refused, or keep every entity of both.
It passed 190 seeds with heirs and 190 without. With the check of the base left out, 4 of 24 seeds fail.
`RivalHistoriesTest`, `RestoredRescueTest`, `AfterRecoveryTest`, `LostStampTest` and `TwoHistoriesTest` have the staged cases.
