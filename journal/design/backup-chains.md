# Backups: record what a chain holds, and restore from what is given

## The problem

Four faults were reproduced on 0d5f13b. In each, every `backup` had succeeded.

| Fault | Cause |
| --- | --- |
| A branch that was deleted for one backup and undeleted for the next made the chain unrestorable | The source took "has ever been sent" for "is in the backup of `--since`" |
| A tag on a stamp before the last backup was left out | The same guess, about a stamp |
| After a refused restore, the next one held newer data than it was given | All attempts loaded into one origin, and the last published whatever was there |
| After one start on a clock 30 days ahead, backups were refused for 30 days | A restore waited for its own clock to pass the backup's stamps |

## The rules

**A backup sends what its chain is not recorded to hold.** The catalog keeps, for each of the last 32 backups, each branch's stops and the ends
of its runs. No record means a full backup. That replaced three guesses in the planner.

**A restore depends only on what it is given.** The command works out the state from the manifests, picks the runs that make it, and loads
those under an origin named after them. Names come from the manifest, so the mirrors' rules for taking over a name, which depend on the order of
arrival, no longer take part.

**A clock passes the foreign stamps that it builds on.** It leaps through the catalog's heartbeat, which no node stays behind, and the leap is a gap, so it ages nothing.

## Options that were reasoned about and not built

| For | Option | Why not |
| --- | --- | --- |
| A tag in the past | Refuse the backup | One tag would stop a nightly job until someone took a full backup |
| | Splice the snapshot into the restored layer | It writes below stamps that were published, which the cache of inherited records takes to be final |
| | Send the snapshot as a hidden copy | A tag is a pin on its branch's own layer, so tags would need a second form |
| | Chosen: go back to the last run that ends below the tag, and let the restore skip the runs that this replaces | It costs the changes since that run, or the whole branch if there is none |
| Leftovers | Clear the origin first | An interrupted restore of 30 TB would start again, and two at once would mix |
| Clocks | Restamp the data | Tags, merge markers and partners' mirrors all name the old stamps |
| | Leap when a sync arrives | A partner's token could move the cluster's clock. Only a fork, a restore or a takeover does now |

## What the tests found

`BackupChainTest` plays random histories of edits, forks and tags in the past, deletions, undeletions, reused names, full, incremental,
differential and partial backups, and starts on wrong clocks. It restores after attempts that died or lacked a chunk, and compares every branch and tag.

It has no merges that run beside a backup, and so missed what the fault campaign found in 1 of 200 seeds. A fork that was made and merged
while the backup was planned became a base, and took its parent's run past the backup's stamp. The old restore accepted a copy that was
at or beyond the manifest's stamp, so it would have published that. My first guess was that the campaign had kept the chunks of a failed attempt.
Changing that did not change the result, and was undone.

One of 500 seeds lost a tag. A partial backup had sent a parent again up to its last goal, without a tag that had been deleted since, and the restore chose
that chain for its forks' sake. A branch's own tags now count first, and the forks stand on a hidden copy.

Reading the code gave two more. A name of over 502 bytes left no room for `restoring/`. And a cluster restored from before a leap would have had its
syncs ignored by a partner whose mirror was from after it.

## Imports of release 0.1.0

The upgrade kept those once, by a flag for the whole cluster, and only in the branch that had imported them. Restores and older forks had no marks.
Now a branch's row says from which stamp it has them, each run carries that, and a pass keeps them in any branch whose view lies below it.

Backdating the marks would serve all forks with one record each, but changes snapshots that mirrors have hashed. Marking only when a sweep
threatens an entity costs less, but `release` in such a fork would then be undone later. So an older fork pays a record for each imported entity.
Those marks first made a merge report a conflict for every entity that the other side had deleted. A mark that is new since such a base now counts as no change.
