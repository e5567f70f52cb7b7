# A node with the only copy served on from a short log

Found by a model, testing independently. With the last pages of its log zeroed, a node warned that batches were missing, and then served without 36 acknowledged entities.

**Cause.** A short log only broke the seal, which makes a member wait for its peers. It had none. By reading, a missing oldest segment could also go unnoticed, since the batches' numbers show no gap there.

**Fix.** With the only copy, a short log is refused before anything is written, so putting the files back mends it. The log now records its oldest segment.

**Cost.** A one-replica folder that is put back from an old copy needs the operator to delete the files that the message names.

**Test.** `ShortLogTest`, `ComebackTest.aLogThatLacksItsOldestSegmentIsRefused`.
