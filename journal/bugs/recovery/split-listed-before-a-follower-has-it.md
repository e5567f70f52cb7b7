# A split was listed before a follower had applied it

**Found by** `RevivalOfShardsTest.aSplitThatWasUnderWayLosesNothing`, on two seeds of 400.

**How it showed.** Two of three nodes were lost some milliseconds into a split, and `revive` refused: no replica of the new shard was left.

**Cause**, from reading the code. A revival follows a split that the catalog does not list yet. But the leader listed the child as soon as it had applied the split itself, and the survivor could have that row before it had the child.

**Fix.** The leader gives its followers up to 50 ms to apply the split before it lists the child. 300 seeds then passed. A survivor that is later than that is still refused, as the guide says.

**Cost.** The child's keys are out of reach for about one more round trip.
