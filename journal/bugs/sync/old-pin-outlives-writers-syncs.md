# A writer's syncs never release the snapshot that 0.2.0 kept

**Found by** a model, testing independently. A writer's token synced under 0.2.0, and three more times after the upgrade. `partner list` still had two snapshots,
and the first stayed readable long past retention. So each synced branch keeps its versions of the day of the upgrade. It costs only space.

**Cause.** It came with the fix that lets [a writer release only its own pins](writer-drops-pins.md). A pin of 0.2.0 names no user.

**Fix.** The first sync of a branch to that partner after the upgrade gives such pins its own user's name.

**Cost.** A writer who forges that first sync can release them, as any writer could under 0.2.0. Nothing on record tells that writer from the one who always synced.
Letting every writer release them would have kept the hole open for good; this closes it with the first real sync.

**Test.** `SyncRightsTest.aWritersSyncReleasesThePinThatItSetBeforeTheUpgrade`.
