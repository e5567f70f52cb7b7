# A node waited for itself after a boot (open)

**Found by** the campaign.

**How it showed.** With seed 1 of `promisesHoldThoughChangesOfMembersAreStruck` on 1ac38f6f, n2's replicas waited for n2, and four copies to it were three minutes overdue.

**Cause.** Not traced. It showed once the campaign's operator gave `retire --lost` only if another node had booted. It may be older than that.

**Fix.** None was tried yet. The operator now also gives the command if that node itself has booted, which hides this stall again.

**Cost.** None.

**Test.** None yet.
