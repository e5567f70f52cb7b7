# A writer's syncs never release the snapshot that 0.2.0 kept

**Still open. Found by** a model, testing independently. A writer's token synced under 0.2.0, and three more times after the upgrade. `partner list` still had two snapshots,
and the first stayed readable long past retention. So each synced branch keeps its versions of the day of the upgrade. It costs only space.

**Cause.** It came with the fix that lets [a writer release only its own pins](bug-writer-drops-pins.md). A pin of 0.2.0 names no user.

**Why it stays.** If any writer could release such pins, that hole would be open again for them. One sync with an admin's token releases them, and is among the steps of the upgrade.

**Test.** `SyncRightsTest.aWritersSyncReleasesThePinThatItSetBeforeTheUpgrade`, marked as expected to fail. It passes if the pin keeps its user.
