# Purge and undelete took a replaced branch for a deleted one

**Who found it.** A model, testing independently.

**How it showed.** After a rebased branch was deleted and purged, `undelete` brought it back as it had been before the rebase. And `purge` of a live, rebased branch succeeded, and expired its past.

**Cause.** A rebase leaves the old branch as a deleted row with the same name. Both calls took the last such row.

**Fix.** `Rebases` says which rows are the last of their lines, and only those can be undeleted or purged. A purge ages the whole line, with the branches that were kept for their tags.

**Cost.** Each call goes through the catalog's branches once or twice more.

**Test.** `RebasedNameTest.nothingBringsBackAPurgedOne` and `aLiveOneCannotBePurged`, and `RebaseTwinsTest`.
