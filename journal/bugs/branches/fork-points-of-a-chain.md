# Looking for many forks took the square of a chain's length

**Found by** `ForkChainTest`, before any release had it: 2.1 GB were allocated where 1 GB is allowed, and the test took a third longer.

**Cause.** After every hundred new branches, each node asks which of them inherit from the same layer, to build its image. It walked from each fork to its root, which is 72 million steps for a chain of 12,000.

**Fix.** `ForkPoints` notes the answer for each ancestor on the way. It costs one map entry for a branch.
