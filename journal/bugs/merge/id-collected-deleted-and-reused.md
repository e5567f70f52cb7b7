# A conflict was missed over an id that was collected, deleted and used again

**Found by** a model, with random histories against a twin without collection: 3 of 250.

**How it showed.** `main` has collected an entity that an older fork still has. The fork deletes it, and that reaches another branch by a pick, a merge or a rebase. One of them then makes the id again. A revert of the deletion lacked a `prop` conflict with the new entity, and a merge or pick lacked an `entity` conflict.

**Cause.** `RemainsOfReusedIds` ignores the remains of an entity whose id names a new one, since whoever made that never saw the old one. `PrunableRemains` does so where both sides have used the id again, and `RemainsUnseenByReplay` for a rebase or pick. None of that holds once the old entity's deletion has arrived: undoing or repeating that is about the old entity.

**Fix.** The mark of a deletion says whether the deleted entity was the collected one, or had come back, or was only another of its id. These rules stand down where each new entity was made over a mark of the first kind, and the merge goes as it would without collection.

**What was weighed.** Listing a conflict for any reused id with a mark needs no new fact. But reverting the creation of a namesake leaves a mark too, so ids that were collected long ago would no longer behave like unused ones, which `NamesakeTwinsTest` demands. The tombstones do not tell the two apart either, since both deletions cover the same keys.

The marks of 0.4.1 are empty, so empty stands for the collected entity, and the new value for a namesake. An old mark of a namesake then gives the result without collection, which the rule allows. The other way round, the bug would have stayed for all old marks. Release 0.4.1 never reads the value, so it waits for no cluster version.

**What failed.** I first took every deletion that a merge makes over remains for the collected entity's. Seed 41 of `NamesakeTwinsTest` showed that a namesake's deletion arrives just so. The merge now asks whether the source had collected the id too. Seed 196 showed the same of a mark that a merge only hands on, which now repeats the source's.
I also let the mark of any snapshot end the rules. `ReturnsAfterDeletionTest` then lost a namesake to the other side's deletion of the old entity, so only the mark of the side that made the new one counts.

**Cost.** One more look-up for each collected header that these rules examine, and up to five for each deletion that a merge marks.

**Test.** `StoriesTest.entityThatIsMadeAfterSuchADeletionMergesAsWithoutCollection`, and `StoryTwinsTest`.

**Runs.** Before the fix, 14 of 200 fresh seeds of `StoryTwinsTest` failed. On 100 fresh histories of `MergeTwinsTest`, half varied and half with resets, the collecting clusters listed 1,847 conflicts both before and after, and none failed.
Seed 182 of `NamesakeTwinsTest` fails with and without it: picking a commit that creates and deletes a collected id leads to an `entity` conflict too many.

## A deletion that the sweep passed over

**Found by** a model that played `StoryTwinsTest` on 200 fresh seeds: 760004, 760028 and 760029 missed a conflict, and gave another graph than the twin.

**Cause.** A fork deleted an entity that it still had, and then merged the branch that had collected it. That merge leaves the deletion's mark, and took its meaning from the source's mark. There was none, so it said that a namesake had been deleted. Whoever then used the id again seemed never to have seen the old entity.

**Fix.** The mark says that the collected entity was deleted if the source has its remains, and no later deletion. It costs one more record read for each such entity.

**Test.** Two more stories in `StoriesTest.entityThatIsMadeAfterSuchADeletionMergesAsWithoutCollection`.

## Still open

A commit that creates and deletes an entity under a collected id leaves tombstones over the remains. A pick of it repeats that as a deletion of the collected entity, and a second pick can then list an `entity` conflict that a history without the old entity lacks. `NamesakeTwinsTest` has seed 182 as a marked test. The same steps with one id list none, so a link from another reused id seems to be needed; that was not traced further.
