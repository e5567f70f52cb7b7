# A transaction at a mirror's deleted tag loses its snapshot with the next sync

**Found by** a model, testing independently.

**How it showed.** Its next read failed with "the mirror has moved on".

**Cause.** A deleted tag lingers for the transactions that are open at it. Pruning knew that, but a sync dropped the stamp from the mirror's list all the same.

**Fix.** A sync keeps a stamp that lingers.

**Test.** `DeletedMirrorTagTest`.
