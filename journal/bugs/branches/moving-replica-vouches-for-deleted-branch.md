# A replica on the move vouched for a deleted branch

Found by a model, with seed 1070172 of `CampaignTest.promisesHoldUnderFaults` on e5d53eb.

**How it showed.** A branch was deleted and its name given to a new one. A node that had just been cut off then answered the name with the deleted branch, and called that confirmed.

**The cause.** A deletion waits until each replica has applied it or is 2 s behind, so that any fresher replica is a witness. It waited only for the members on the shard's row.
The node had received the shard a moment before the cut, and was not listed yet. The same holds for a replica that was moved away while its node was cut off, which does not know that it has left.

**The fix.** A deletion also waits for the joining and the leaving member of a move. The shard's row notes when a member last left, and a deletion returns no sooner than 2 s after that.

**The cost.** Deleting, undeleting or protecting a branch can take about 2 s while its shard is being copied, and just after.

**The tests.** `DeletedNamesTest.aReplicaThatIsJoiningDoesNotVouchForADeletedBranch` and `aReplicaThatHasJustLeftDoesNotVouchForADeletedBranch`. Both failed on every seed.
Their first drafts passed on the old code: the shard must be busy, so that its closed stamp is fresh, and the look-up must give up on the catalog early.
