# An interrupted correction of keyed reaches between junctions was refused when it was run again

**Found by** a model, testing independently.

**How it showed.** An import that gave links another type was killed. Reaches had both links, and the same command then asked for `--replace`.

**Cause.** A reach's edits went into one commit only if its link bore its id. With a `key` column, the new link and the removal of the old one were written in different steps.

**Fix.** Every link's fact carries its reach, so all river tables now change a stored reach and its links in one commit.

**Cost.** None.

**Test.** `OtherLinksTest.aKeyedReachBetweenJunctionsChangesItsLinksTypeInOneCommit`.
