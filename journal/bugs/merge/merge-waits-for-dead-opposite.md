# A merge waited minutes behind an opposite one whose node had died

**Found by** the developers, who listed it as a limit. The simulation measured 131 to 179 s.

**Cause.** Only time told that the dead merge's commit could no longer arrive: its timeout, two minutes of slack, and the janitor's next round.

**Fix.** After 10 s the waiting merge revokes the other's trial in the catalog, unless that has become a job. It then commits a tombstone among the receipts, which the other has read. So the other
has either committed, which its marker shows, or conflicts and finds itself revoked.

**Cost.** One commit that changes nothing, in the branch that the dead merge was to write.

**Test.** `MergeProgressTest.mergeDoesNotWaitLongForAnOppositeOneWhoseNodeDied`.
