# A limited merge removed a link that was not selected

**Found by** a model, testing independently. Both sides had rerouted a reach, and the fork had also linked it to a new dam. `merge --type Dam --prefer source` removed the target's route and did not bring the source's.

**Cause.** `Reroutes` judged the whole of both sides, and undid the target's part on the assumption that the source's part is always taken.

**Fix.** It sees the source as the merge takes it: without the new links and the props that are left out. Nothing else was tried.

**Cost.** A limited merge reads the links of each entity that gains one.

**Test.** `LimitedMergeTest.aRouteThatIsNotSelectedIsInNoDispute`.
