# A branch's usage counted fewer commits than its log had

**Found by** a model, testing independently.

**How it showed.** The usage had three commits where the log had two writes, a merge and a reset.

**Cause.** A commit counted on the shard whose bits its stamp bore. A job, such as a reset or a large merge, chooses a stamp that no shard has issued.

**Fix.** A job's commit counts when the branch's first shard hears the decision. Pieces never count, so the comparison of stamps that told them apart is gone.

**What did not work.** My first guess was a commit that writes nothing on the shard that stamps it. Twelve resets on `main` were all counted, so that was wrong.

**Cost.** None. Replicas of different releases can have different counts.

**Test.** `CommitCountTest`.
