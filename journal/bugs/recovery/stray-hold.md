# A branch took no commits after a revival, although it was accepted

**Found by** a model that asked what else a large merge keeps on its target's shards.

**How it showed.** The survivor of a shard of `main` had missed the end of a large merge. After `revive` and `--accept-branch`, every commit to that shard failed with "a large merge is being written to the branch", and no merge was under way.

**Cause.** A merge holds its target on the shards, and only its job releases that hold. The job had ended, and the release was only on the lost disks.

**Fix.** Each survivor lists its holds, and the revival records them in the catalog. The merges' janitor releases each one as soon as no job has it.

**Considered.** Releasing every quarantined branch under a new epoch needs no list, but an epoch taken from the clock could overtake that of the next merge, whose hold would then be ignored. Dropping holds when a shard is founded again would also drop those of merges that still have to be copied.

**Test.** `MergeDuringRevivalTest.aTargetWhoseSurvivorMissedTheEndOfAMergeTakesCommitsOnceItIsAccepted`, which failed on 4 of 4 seeds without the fix.

## The same for an undeletion

A survivor that had heard of a branch's deletion, and not of its undeletion, answered "the branch has been deleted" for a branch that the catalog listed. The catalog forgets such news once the shard has logged it.
Survivors now list those layers too, and the revival has the shards told again of each that lives. `QuarantineTest.aBranchWhoseSurvivorMissedItsUndeletionTakesCommitsOnceItIsAccepted` failed on 4 of 4 seeds without that.
