# After a restore, a rebased branch cannot be read at its fork point

**Found by** a model, with random histories of backups and rebases.

**How it showed.** A tag there was `Expired`. No release had this.

**Cause.** The flag that lets a rebased branch answer at its own fork point was added without a place in the manifest.

**Fix.** The manifest carries it.

**Cost.** One field.

**Test.** `RoundTripTest.soItDoesAfterRebasesRevertsAndRestoresOfSingleBranches`.
