# A branch that is named like a glob makes a sync skip all others

**Found by** a model, testing independently.

**How it showed.** With a fork named `*`, `sync --branch '*' --verify` sent only that, and exited with 0.

**Cause.** A name goes before a glob, so that such a branch can be deleted alone.

**Fix.** A sync, export or backup refuses a pattern that names one branch and matches others. Sending both was rejected, since it could give a partner branches that were not meant for it.

**Cost.** The job fails until the branch is deleted or the glob is spelled otherwise. Other commands still take the name.

**Test.** `LastCopiesTest.aBranchThatIsNamedLikeAGlobDoesNotHideTheOthers`.
