# A disk that comes back waits for a peer that has a new one

**Still open. Found by** a model, testing independently.

**How it shows.** C starts once on an empty folder and then on its own disk, while B gets a new disk. All nodes run, but their shards have no leader until `retire B --lost`. `status` said to start B, and now says to start it on the disk that it had.

**Cause.** The start on the empty folder replaced C's tally, so its disk is doubted.

**Why the wait is needed.** Say that B and C held a commit which A lacks, that C's disk comes back as an older copy, and that B's is only unmounted. With the tally gone, all three see the same as in the harmless case, and going on would lose the commit.

**No fix has been attempted.** A tally for each folder would tell the two apart. It would need a second doubt, for tokens alone, since the node may have confirmed a revocation on the empty folder.

**Test.** `StallsTest.aShardGoesOnWithADiskThatWasUnmountedForOneStartWhileAnotherIsReplaced`, marked as expected to fail.
