# Parts of a folder were skipped silently

**Found by** a model, testing independently.

**How it showed.** A subfolder behind a symbolic link was left out, so `--replace-all` deleted its entities. So was `_north.csv`.

**Cause.** The walk did not follow links, and took every name with `_` in front for a marker.

**Fix.** It follows links outside hidden folders, and refuses one to a folder above it, and a table with such a name.

**Cost.** None.

**Test.** `EveryRowTest.aFolderIsReadThroughSymbolicLinksAndHidesNoTable`.
