# A reset counted entities that it did not change

**Found by** a model, testing independently.

**How it showed.** A prop was set and then set back. A reset to before that reported one changed entity, though `diff` showed none. The data was right.

**Cause.** A reset copies records, and counted each entity with a record that differed. A prop's value can lie in the header or in a record of its own.

**Fix.** It compares the states of those entities.

**Cost.** A reset reads each entity that it writes to once more on both sides.

**Test.** `StoriesTest.resetCountsOnlyTheEntitiesThatItChanges`.
