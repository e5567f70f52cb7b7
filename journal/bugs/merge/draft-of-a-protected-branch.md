# The draft of a protected branch had no protection

**Who found it.** A model, reading the code.

**How it showed.** No call lists a draft. But a writer who guessed its ref could commit to it during the rebase, and the protected branch would then have that commit.

**Cause.** The list of writers passed on only in the swap.

**Fix.** A draft has the branch's writers from its start.

**Cost.** None.

**Test.** `RebaseBesideWritersTest.aUserWhoMayNotWriteTheBranchCannotWriteItsDraft`.
