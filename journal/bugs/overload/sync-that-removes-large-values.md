# A sync that removes a large value from each of many forks ends the partner's nodes

**Found by** a model, testing independently. It was [known from reading](jobs-read-unmetered.md).

**Cause.** A chunk paid for its own bytes, which are few if it removes something. To check the source's hashes the partner reads the values that it replaces, and it kept all of them, for 128 chunks at once.

**Fix.** Only their hashes are kept (`OwnerHashes.addDigests`), and the chunk's account pays for each page while it is read. The same goes for inherited values.

**What failed.** The first version kept the pages' memory until the chunk was done. Chunks that had a turn at the shards then waited for memory which was held by chunks that waited for a turn, and the test took nine simulated seconds. `RunWriter.paidBy` gives back both the memory and the place in line, and the test now bounds the time.

**Test.** `CallMemoryTest.aSyncThatRemovesALargeValueFromManyForksHoldsFewOfThemAtATime`.
