# A restore that skips a middle `--out` folder succeeds with older branches

**Found by** a model, reading the code.

**How it showed.** A full backup was followed by one of a study, and then by one of another branch. A restore from the first and the last gave the study without its later commits. It printed a note and exited with 0, so a script saw nothing.

**Cause.** The command went on by design, since the folder may be lost and the later backups must still restore. That was a reason to load them, and none to report success.

**Fix.** It restores, and then exits with 1, in the same step that reports a lost tag. A single branch is in doubt only if it comes from before the skipped backup.

**Cost.** Nothing says what the missing folder held, so the exit code is 1 even if later backups have all its branches by name.

**Test.** `SkippedFolderTest`.
