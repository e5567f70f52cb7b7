# A later whole backup of main split main from its forks in a restore

**Found by** a model, testing independently. A backup of all branches was restored with a later one of `main` alone, made without `--since`. A tag on a fork, below its start, was lost, and at first made the whole restore fail.
The fork had no parent, and a deletion in `main` was a false conflict.

**Cause.** The later backup has no stop at the fork's point, so `main` was loaded twice, and the named copy had neither the earlier stamps nor the tombstones.

**Fix.** Each branch is restored into one layer. `RunChains` loads a chain as far as it skips no wanted snapshot. Other chains are loaded aside as *parts*, and the cluster syncs the layer from them, in the order of the stamps (`Joins`).
Two whole states also differ by pruning, which is no deletion. Remains that only the older one has stay. If the later one may have pruned the remains of a sweep in between, a merge says `deleted or collected`.

**Cost.** Such a restore stores the parts too, until retention has passed, and reads both copies once for each change from one part to another. `Settle` has a new field.

**Other ways.** A backup of `main` could stop at all fork points. That would not help backups that exist, nor a fork that was deleted in between.

**Tests.** `RestoredPastTest`, and `BackupChainTest.backupsThatDoNotGoOnFromEachOtherRestoreTogether`.
