# A branch that was restored alone had later labels, and no merges

**Found by.** a model, testing independently, in two forms.

**How it showed.** `restore --branch wet --at start` gave a branch with `state=done` and no result. And the log of any branch that was restored alone listed none of its merges.

**Cause.** The command forks a temporary mirror. It gave the fork the labels of the backup's stamp, whichever stamp it forked. The log looked for copied merges only in mirrors and in branches of a full restore.

**Fix.** `Restore.Loaded` has the labels, and has none for an earlier stamp. The log of a fork of a restore's mirror lists that mirror's own merges, which also mends branches that were restored before.

**Test.** `RestoredAloneTest`.
