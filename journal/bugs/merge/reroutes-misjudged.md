# Merges misjudged which links were led elsewhere

**Found by** a model, testing independently. `--prefer` removed an undisputed link because a stream order in conflict equalled the id of its far end. And two corrections of one link merged into two links, if it had
a key from the table or from release 0.2.0.

**Cause.** `Reroutes` took the value of any prop in conflict for an id, and knew links only by the keys that import counts.

**Fix.** A prop decides links only if they follow it in the base and on both sides, and follow no other prop. The first half alone still failed where the other values were nobody's id. The replaced link may have any key, and its replacements may keep that key if it tells the link from the entity's others.

**Cost.** Programs that give a link a key of their own now get a `route` conflict too, when both sides replace it. A merge with a preference reads the links of each entity that gains one, up to 1,000.

**Test.** `MergeReroutesTest.aPropInConflictThatEqualsAnIdByChanceDecidesNoLink` and `soIsOneWithAKeyOfItsOwnOrOfAnEarlierRelease`.
