# A disk that comes back waits for a peer that has a new one

**Found by** a model, testing independently.

**How it shows.** C starts once on an empty folder and then on its own disk, while B gets a new disk. All nodes run, but their shards have no leader until `retire B --lost`. `status` said to start B, and now says to start it on the disk that it had.

**Cause.** The start on the empty folder replaced C's tally, so its disk is doubted.

**Fix.** A node that starts on a new folder keeps the tally that it displaces, with the new folder's lineage after it. While that lineage is the last, the kept tally vouches for the former folder's log, and its members go on with a majority. The seal still counts as broken, so the node accepts no token until it has heard the catalog: it may have confirmed a revocation on the empty folder.

**Wrong guess.** The wait was first thought to be needed, since C's disk might be an older copy. That holds only once the tally is gone. Simply keeping a tally for each folder would be unsafe, because a copy that has run since would leave the original's tally good. Tying the kept tally to its successor ends it as soon as any other folder starts, also under an earlier release.

**Cost.** One more file of 24 bytes in memory. A disk that was away for two new folders in a row, or over a boot, still waits.

**Test.** `StallsTest.aShardGoesOnWithADiskThatWasUnmountedForOneStartWhileAnotherIsReplaced` and `SealTest.onlyTheCurrentFolderIsVouchedForAfterAStartOnAnEmptyOne`. Two cases of `LastCopyTest` demanded the wait and gave the command. They now demand the same whole cluster without it.
