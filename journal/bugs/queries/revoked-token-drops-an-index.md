# A revoked token dropped an index

**Found by** a model, testing independently.

**How it showed.** A paused node that had missed the revocation answered `Denied`, and the index was gone.

**Cause.** The commands wrote to the catalog directly, without the guard on the token.

**Fix.** They go through `ClientChange`, like every other change by a user.

**What did not work.** The first test demanded `Denied`, and failed only because the node ends the session. It now looks at the index, and was seen to fail with the guard alone taken out.

**Cost.** None.

**Test.** `IndexRightsTest.aRevokedTokenChangesNoIndexThroughANodeThatHasNotHeard`.
