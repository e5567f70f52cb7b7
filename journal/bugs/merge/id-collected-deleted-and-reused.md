# A conflict is missed over an id that was collected, deleted and used again (open)

**Found by** a model, with random histories against a twin without collection: 3 of 250.

**How it shows.** `main` has collected an entity that an older fork still has. The fork deletes it, and that reaches another branch by a pick or a merge. One of them then makes the id again. In two histories a revert of the deletion lacked a `prop` conflict with the new entity, and in one a merge lacked an `entity` conflict.

**Cause.** The histories were cut down, but their records were not read. My guess is the rule that takes such an entity for a namesake, and so ignores the old one's remains.

**Fix.** None was tried yet.

**Test.** `StoriesTest.entityThatIsMadeAfterSuchADeletionConflictsAsWithoutCollection` has the shortest, and is expected to fail.
