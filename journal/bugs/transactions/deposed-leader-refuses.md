# A deposed leader refused commits from its old state

**Found by.** A model, testing independently.

**How it showed.** `NotFound` for an entity whose creation had been acknowledged, and `AlreadyExists` for a deleted one, just after a pause or a cut.

**Cause.** Only a failed condition waited for proof that the replica still leads.

**Fix.** Every refusal that speaks of the graph waits for the next log entry (`ShardLeader.proven`).

**Cost.** Such a refusal takes as long as a commit.

**Tests.** `RefusalsTest.aDeposedLeaderDoesNotRefuseFromItsOldState`; `refusals` in `torture`, and the campaign.
