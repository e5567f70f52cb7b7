# Draining a stage could fill the disks to the last byte

**Found by** a model, reading the code, as a lead. A test in the simulation confirmed it.

**Cause.** A leader logs each piece of a [drain](../../design/staged-commits.md) by itself, and so passed by `Headroom`, which sees only calls. A large merge checks its room beforehand but reserves none.
If other writers took it, the drain went on through the reserve on all replicas at once, and a node without any room exits.

**Fix.** Each piece asks `Headroom`, and ranks with deletions as the pieces of a decided merge do. Without room the leader asks again four times a second. Reads and commits see the staged records meanwhile.

**Cost.** While a node of the cluster has under 2 GiB to spare, the leader reads each piece twice. While a drain pauses, all that waits for it fails, and its shard prunes nothing newer than it. Purging a branch or enlarging the disk ends that.

**Not built.** Freeing each piece as it is drained would need no further room, but leaves a range tombstone for each piece in the range that the drain goes on reading.

**Test.** `StagedMergeTest.drainWaitsWhileTheDiskIsAllButFull`.
