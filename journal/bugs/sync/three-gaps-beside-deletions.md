# Three gaps of backups and restores beside deletions (open)

**Found by** a model, testing the operator's tools independently. The causes are from reading. None loses data, and none has been fixed.

| How it showed | Cause | What a fix needs |
| --- | --- | --- |
| A fork was purged while a backup ran. The backup ended in `Expired`, and its rerun stored everything again. `check` and `sync` of all branches fail alike | A purge erases a layer despite a plan's pins, as intended, but nothing leaves that branch out, and the repository gives up the upload | Plan again without the branch, and keep the chunks that are stored |
| A restore was refused after it had loaded everything, because a name was taken. `partner list` did not show it, and `partner forget` did not free it | Both go by the runs that are not yet published | List the mirrors of a restore too, and check the names first |
| On a restored partner, `sync --verify` was always `Denied`, so `--prune` never ran | A deleted mirror has no `mirror_of` in the manifest, and is restored as the cluster's own layer, under a child that stays a mirror | Keep a deleted ancestor a mirror |

**Test.** The three cases of `CopiesBesideDeletionsTest` are expected to fail.
