# A merge that was denied still committed

**Found by.** A model, testing independently.

**How it showed.** An admin protected `main`, or revoked a token, one second into a large merge. Its user got `Denied`, and the merge committed seconds later.

**Cause.** Rights were checked when a call came in. The job knew no user, and each poll for its progress was checked instead. Forks, tags, syncs and commits that waited for a lock had the same gap for tokens.

**Fix.** The update of the catalog that decides a change reads the token's row, and for a merge the target's writers, so it is ordered with the revocation or the protection. Leaders check a commit's token each time they try to admit it. A poll for a job that has begun gets the job's own ending. A revoked token cannot poll, so the clients turn any `Denied` after progress into `OutcomeUnknown`. A node drops a call whose caller left while it waited for the catalog.

**Cost.** One more guard in each update. A merge that has lost its right works on until it would commit. Its user gets `OutcomeUnknown` even where the node knew that nothing changed.

**Tests.** `MergeRightsTest`, `ProtectionTest.aForkThatOutlastsItsTokenIsNotMade`, `SyncRightsTest.aStepWhoseCallerHasLeftDoesNotBringBackAForgottenPartner`, `DoubtfulAnswersTest`.
