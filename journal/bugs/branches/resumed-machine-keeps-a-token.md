# A machine that resumes with its memory accepts a revoked token

**Still open. Found by** a model, reading the code.

**How it shows.** It had confirmed the revocation, and accepts the token again until it hears the catalog.

**Cause.** Its copy of the tokens and the tally that vouches for it go back together.

**Why there is no fix.** It is in the state of [a node that was cut off](cut-off-node-keeps-a-token.md) before the revocation, which must go on serving.

**Test.** `RevokedTokensTest.aMachineThatIsRolledBackWithItsMemoryAcceptsNoRevokedToken`, marked as expected to fail.
