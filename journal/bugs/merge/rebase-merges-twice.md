# A value that was changed and changed back during a rebase overrode the parent

**Who found it.** A model, testing independently.

**How it showed.** The parent had changed a prop. During the rebase a writer changed it on the branch, and changed it back. The result depended on which of these commits the first merge had seen. The [stall](rebase-waits-for-itself.md) hid this in 0.4.0.

**Cause.** Two merges in a row are not one merge. The second takes the first one's source as its base, so a return to the original value is a change to it, and a conflict that the first settled is never looked at again.

**Fix.** If commits came in, the rebase freezes the branch, drops its draft, and merges once into an empty one at the same fork point.

That would hold the writers of a large branch for the whole merge. So above 2,000 changes the late commits are still merged on top, and `ParentChanges` then decides whether the result may stand. It may not if that merge met a conflict, if the parent has changed one of the same records or its entity's header, or if the late commits hold a merge. Routes and reachability are not local, so late changes to links or entities also need a parent that has removed or altered none, and a first merge without conflicts.

**Cost.** A small busy branch is merged twice, once while frozen, and leaves a deleted draft for a retention. A large one [can be frozen for a whole merge](rebase-holds-writers.md) if its writers meet the parent's changes.

**Other ways, and wrong guesses.** The first version remembered the scan of the parent's changes with Guava's `Suppliers.memoize`. That holds a monitor while the scan waits. The tests passed once, and in the next run the JVM died with a segmentation fault in that supplier. A fiber must not suspend while it holds a monitor.

Adding up the counts of the merges counted a busy entity several times. `Recount` compares the late changes with the parent instead.

Redoing only after a conflict in the second merge is not enough: if the branch first takes the parent's value and then returns to the old one, neither merge sees a conflict.

**Test.** `RebaseBesideWritersTest.aValueThatIsChangedBackMeanwhileIsNoChange` and `anyEditsGiveWhatAMergeOfTheLastStateWould` compare the result with one merge of the replaced branch's last state. With late commits always merged on top, they fail in 9 of 12 and 4 of 16 seeds.
