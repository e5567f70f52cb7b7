# A parent's snapshot erased the second copy of its child

Found by a model, testing independently. One follower was far behind, and the other crashed between acknowledging a split and applying it. Both got the parent by snapshot, which left the child on one disk.

**Cause.** The follower could not tell that the split in its log was committed, once the leader had dropped those entries.

**Fix.** A log remembers where its last 64 terms end, and a snapshot carries that. A receiver whose keys differ from the snapshot's first applies what is thus known to be committed, and so founds the child from its own data.

**Considered.** Keeping the parent's log until the child has a majority fails when a member that itself came by snapshot leads. Holding the snapshot back can leave the parent without a majority.

**Cost.** Up to 64 pairs of numbers in a member's state. A follower that misses more than 64 leaders is as before.

**Test.** `LastCopyTest.aFollowerThatHoldsASplitKeepsTheChildWhenItNeedsTheParentsSnapshot`.
