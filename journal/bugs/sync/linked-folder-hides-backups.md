# A repository whose `indexes` is a symbolic link lists no backups

**Found by** a model, reading the code, and seen by another that tested it.

**How it showed.** `backup list` was empty, and a backup failed with a message about another command.

**Cause.** The walk over a folder took the link for a file.

**Fix.** It follows links. That alone would have been worse: a folder is removed with its last file by simply trying, and a link can be removed however much it leads to. So links stay.

**Cost.** None.

**Test.** `LinkedFoldersTest`.
