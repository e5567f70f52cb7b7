# An export reported success while its files held another snapshot

**Found by** a model, testing independently.

**How it showed.** Two exports to one folder wrote into the same partial file.

**Cause.** It had a fixed name and no lock.

**Fix.** The partial files are locked, and the second export is refused. Both files are synced, and an older file of links removed, before either gets its name.

**Cost.** None.

**Test.** `EveryRowTest.aSecondExportToOneFileIsRefusedAndSpoilsNothing`.
