# Forks of an empty past took the image from the night's forks

**Found by** a model, in the run on 1,000 nodes.

**How it showed.** After 2,600 forks of `main`'s empty past were made, all its shards were read for 116 s, for an image of one entity. That image then replaced the one that the night's forks used.

**Cause.** The sample that sizes an image went on until it had 16,384 entities, and a shard reads all that it has whatever the stamp. The rule that a small layer gets no image held only while there was none.

**Fix.** A sample ends once a 256th of the hashes shows that the layer fits a gateway's cache with room to spare. The rule also holds when many new forks ask for an image at a stamp that the standing one lacks.

**Cost.** None seen. The attempt to widen the standing image still comes first, and is bounded.

**Test.** `PreparedImageTest.forksOfAnEmptyPastLeaveTheImageToTheOthers`.
