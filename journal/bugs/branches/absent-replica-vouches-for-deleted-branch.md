# A replica that was thought absent vouched for a deleted branch

Found by a model, with seeds 4101379 and 4102069 of `CampaignTest.promisesHoldUnderFaults` on b2a09857. The other 2,498 seeds of that run passed.

**How it showed.** A branch was deleted and its name given to a new one. A second later, a node that was cut off answered the name with the deleted branch, and called that confirmed.

**The cause.** A deletion waits until each replica has applied it or is 2 s behind. For a node that the steward had recorded as absent, and that the deleting node could not reach, it counted those 2 s
from the start of the absence. But neither of the two feeds the replica. Its leader does, and in both seeds the replica had been fresh a second or less before the deletion, some 4 s into its absence.

**The fix.** The short cut is gone. The 2 s always count from the moment at which the shard's leader logged the deletion. The short cut had been [narrowed once before](../../design/deleted-names.md#a-wrong-guess), for a like reason.

**The cost.** While a node is down or cut off, deleting, undeleting or protecting a branch that has a replica there takes 2.1 s, and so does a fork that takes a name which was just freed. Such calls do not wait for each other, but `branch delete` sends 16 at a time:
with a node down, a model that tested the fix deleted 320 forks in 45 and 47 s, against 3.3 s before, and 4.1 s with all nodes up.

**What failed.** The first guess was that the look-up asks twice whether the node is cut off, and that the network had healed in between. A trace showed that it had not.
The first three drafts of the test passed on the old code, because a steward waits 5 s longer before it records the absence of a node that it has never heard.

**The test.** `DeletedNamesTest.aReplicaThatOnlyItsLeaderHasReachedDoesNotVouchForADeletedBranch` failed on every seed. Both seeds of the campaign now pass.
