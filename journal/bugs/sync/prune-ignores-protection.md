# `sync --prune` deletes a mirror that is protected for the user who syncs

**Found by** a model, testing independently.

**How it showed.** The partner protected a mirror and named the syncing user, as it must for syncs to go on. The nightly prune deleted it.

**Cause.** `Pruning` asked whether the caller may write the mirror. The only test protected it for somebody else.

**Fix.** A mirror with any writers stays.

**Cost.** None.

**Test.** `LastCopiesTest.aMirrorThatIsProtectedForTheSyncingUserIsNotPruned`.
