# A node waited for itself after a boot

**Found by** the campaign.

**How it showed.** With seed 1 of `promisesHoldThoughChangesOfMembersAreStruck` on 1ac38f6f, and seed 8 on 9f976b6c, a node's replicas waited for that same node, and its copies never ended. It takes only a new disk, and a boot while that is being filled.

**Cause.** After a boot a member waits for every voter. A member that replaces a lost one on the same node still finds its predecessor among the voters, which is removed only once the successor has caught up. So each waited for the other. The rule is as old as the [wait after a boot](../../design/boots.md).

**Fix.** `Inquiry` does not count another incarnation on the member's own node as a silent voter. The two never run at once, so neither has the other's vote, and an entry that both acknowledged came from a third member, which is still waited for. If an old disk returns in its successor's place, the other voters are waited for likewise.

**What did not work.** The campaign's operator had been taught to run `retire --lost` in this case too, which only hid the stall. It again does so only if another node has booted.

**Cost.** None.

**Test.** `MissedChangesTest.aNodeThatBootsWhileItRefillsDoesNotWaitForItsFormerDisk`, which failed on 4 of 4 seeds.
