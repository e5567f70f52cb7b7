# A restore that skips a middle `--out` folder succeeds with older branches (open)

**Found by** a model, reading the code.

**How it shows.** A full backup is followed by one of a study, and then by one of another branch. A restore from the first and the last gives the study without its later commits. It prints a note and exits with 0, so a script sees nothing.

**Cause.** The command goes on by design, since the folder may be lost and the later backups must still restore.

**No fix was tried yet.** It could restore and then exit with 1, as it does for a tag that it leaves out.

**Test.** `SkippedFolderTest` is expected to fail.
