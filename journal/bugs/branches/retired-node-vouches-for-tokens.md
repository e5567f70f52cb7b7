# A rolled-back node accepted a revoked token on the word of a retired node

**Security. Found by** a model, testing independently on real processes.

**How it showed.** A node was retired and stopped, and a token was revoked. Later another machine was rolled back and booted while the catalog was down, and the retired node was started again. The rolled-back node then served the revoked token.

**Cause.** A node whose folder may be old believes its tokens once it has the catalog of a peer whose folder is not in doubt, because every node stores a revocation before that succeeds. But a revocation leaves retired nodes out.

**Fix.** A node whose own copy shows that it is retiring vouches for nobody. It has stored that before any revocation may leave it out. The asker also skips such peers, for the sake of those that run 0.6.0. That alone would not do: its copy may be from before the retirement, as in the test.

**What remains.** A node that an operator has declared gone for good, and then starts again away from the catalog, knows nothing of either. It accepts the token, and vouches.

**Test.** `RevokedTokensTest.norDoesItOnTheWordOfARetiredNode`, which failed on both seeds before the fix.
