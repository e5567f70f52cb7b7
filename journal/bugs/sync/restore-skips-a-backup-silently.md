# `restore` did not say that a backup of the chain was left out

**Found by** a model, from the code.

**How it showed.** Of a full backup, one of `wet` and one of `main`, each since the one before, the first and the last restored without a word, and `wet` was old or missing.

**Cause.** A missing backup was noticed only if a later one needed its files.

**Fix.** `restore` names each backup that a given one goes on from and that is not given, unless all branches were backed up after it.

**Cost.** None. It does not refuse, because the folder may be lost, and the newest `main` must restore all the same.

**Test.** `SkippedBackupTest`.
