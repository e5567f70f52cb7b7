# A later whole backup of main splits main from its forks in a restore

**Partly open. Found by** a model, testing independently. A backup of all branches was restored with a later one of `main` alone, made without `--since`. A tag on a fork, below its start, made the whole restore fail, as it did in a plain chain of 0.2.0.
Without such a tag the graphs were right, but the fork had no parent, and a deletion in `main` was a false conflict.

**Cause.** The later backup has no stop at the fork's point, so `main` is loaded twice, and the named copy has neither the earlier stamps nor the tombstones. `ManifestReader.pin` asked for a view at the tag's stamp, which throws, before it could list the tag as lost.

**Fix.** The restore goes through, and names the tag as lost. It costs nothing.

**Still open.** The tag is in the files, and the conflict is false. Both need the later backup to be applied to the earlier copy as a difference. There was no time to try that.

**Tests.** `RestoredPastTest.tagBelowAForkPointStopsNoRestore`. Marked as expected to fail: `tagBelowAForkPointOutlastsALaterBackupOfMain`, `deletionBeforeALaterBackupOfMainMergesWithoutConflict`.
