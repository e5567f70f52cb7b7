# Deleting a tag ended the transactions that were open at it

**Found by** a model, testing independently. A transaction read at a tag older than retention. Someone moved the tag, by deleting it and making it again, and the transaction's next read was `Expired`.

**Cause.** An open snapshot only keeps the horizon from rising. Below the horizon the tag was its only hold.

**Fix.** Deleting a tag leaves a hold that no new read can use (`Pins.LINGERING`). The collector drops it after a later poll in which all nodes answered, and none had a snapshot that old. Nothing else was tried.

**Cost.** A tag's versions go one poll later, and not while a node is silent or a transaction is open at that stamp or an older one.

**Test.** `PruneTest.openSnapshotOutlastsItsTag`.
