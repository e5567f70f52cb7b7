# Many conditions on one large entity froze a lane

**Found by** a model, following a lead about thousands of `add`s. Those were quick. But 3,000 `require`s on an entity with 14 MB of props stopped other users' commits for 15 s, once the entity had left the write buffer.

**Cause.** The leader looked each prop up by itself, in the one step in which it judges a commit. Such an entity is too large for the row cache, and each seek in it passes a large block, whose checksum takes milliseconds.

**Fix.** After eight look-ups in one entity, `PropValues` scans its props once.

**Cost.** A commit with nine or more conditions or adds on one entity reads all that entity's props.

**Test.** `LaneTurnsTest.conditionsOnOneLargeEntityDoNotEachSearchTheStore`.
