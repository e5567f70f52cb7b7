# Two corrections at once could each remove the link that the other listed

**Found by** a model, reading the code while fixing [the busy hub](busy-hub-starves-an-import.md).

**How it showed.** A table of links led `a` to `c` and `d`. Two imports with `--replace` ran at once, one listing only `c` and the other only `d`. Both succeeded, and `a` had no link.

**Cause.** A commit noticed new and changed links of its source, but a missing one only if it was to edit that. A link that a row lists unchanged has no edit.

**Fix.** The plan counts, for each source, the stored links that its rows list. A check that finds fewer has the import plan again.

**Cost.** With `--replace`, two more hashes in the temporary folder for each such link.

**Test.** `ImportBesideOthersTest.twoCorrectionsDoNotRemoveEachOthersLink`, for an ordinary source and for a hub.
