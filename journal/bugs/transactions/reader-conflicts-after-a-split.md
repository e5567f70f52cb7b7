# A strong reader conflicted if its branch was split under its first read

**Found by** a model that tested the code.

**How it showed.** A transaction outside `run` only read. While its first read waited for a lease, the branch went from one shard to two. Another client wrote what it had read, and its second read raised `Conflict`, which a reader on so few shards is promised not to meet.

**Cause.** A branch of one shard needs no barrier, since its first answer speaks for all of it. That was decided before the read. The answer then covered only a part, so the next read passed the barrier late, and found the first one changed.

**Fix.** If the first answer does not cover a branch that had one shard, the barrier is passed at once, before anything is remembered, and the read is repeated if need be. If the split is not listed yet and the catalog is out of reach, the other shard cannot be found, so the read goes on without.

**Cost.** One barrier, for the transactions that meet the split.

**Test.** `StrongStampTest.aSteadyReaderMeetsNoConflictThoughItsBranchIsSplitUnderItsFirstRead`.
