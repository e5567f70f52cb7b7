# A machine that resumes with its memory accepts a revoked token

**Found by** a model, reading the code.

**How it shows.** It had confirmed the revocation, and accepts the token again until it hears the catalog.

**Cause.** Its copy of the tokens and the tally that vouches for it go back together.

**Fix.** Each check of a token first reads the [hypervisor's generation counter](../disks/resumed-with-memory.md).

**Without that counter.** It is in the state of [a node that was cut off](cut-off-node-keeps-a-token.md) before the revocation, which must go on serving.

**Test.** `ResumedMachineTest`.
