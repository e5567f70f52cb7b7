# A key with a new target passed among 10,000 links

**Found by** a model, reading the code.

**How it showed.** A row that gave a stored key another target was refused among 9,000 new links of its source. Among 12,000, both links stayed.

**Cause.** The keys of a source were compared in memory, and those past 10,000 were dropped.

**Fix.** `MovedKeys` sorts them on disk, and the limit is gone. Lifting it in memory would have let a hub fill the heap.

**Cost.** One more small record in the temporary folder for each new link with a key.

**Test.** `LateFaultsTest.aKeyWithANewTargetIsFoundAmongAnyNumberOfLinks`.
