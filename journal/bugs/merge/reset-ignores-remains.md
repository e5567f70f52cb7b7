# A merge kept what a reset had undone

**How it showed.** In no release. A scenario linked its dam to a lake and was merged into `main`. It then cut the dam off, which was collected, and was reset to before that link. The next merge left the link in `main`; without the collection it removed it.
The digest after the reset was right both times. The [twin histories](../../design/remains.md) had no resets, and with them 14 of 24 varied ones differed. Most had a conflict with a deletion that nobody had made.

**Cause.** A reset copied only what readers see, while merges also see remains. It left the remains of what it undid, and wrote a plain tombstone where the old snapshot had remains.

**Fix.** It copies the remains too, byte for byte, so the merge's view of the branch is that of the old snapshot as well.

That left one history of 24. Two branches that were reset to before one sweep seemed to have made two new entities under one id. So a reset now marks what it brings back as revived, as a merge does.

**Cost.** One more record for each entity that comes back, and one for each collected record that differs. The result counts neither.

**Test.** Three in `UndoTest`, and `MergeTwinsTest.withResets`, of which 80 seeds pass. Its histories use no id again: a reset on one side and a `put` on the other make one id twice once its remains are pruned, which is a conflict by rule.
