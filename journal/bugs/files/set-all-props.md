# `SET n = map` made every large file and array chunk unreadable

**Found by** a model, testing independently.

**How it showed.** `MATCH (n) WHERE n.state IS NULL SET n = {state: 'new'}` succeeded. Every value of over 1 MiB then raised `NotFound`, and a revert did not help.

**Cause.** The pattern also met the indexes, and removed their `~part_size`. An earlier fix had spared a list of props, which was the list that merges decide together, and so lacked `~part_size` and `~loose_keys`.

**Fix.** `Chunks.isHidden` is the one list of props that are not the user's. Cypher's writes pass over chunks and slots, and the node refuses any other edit that would damage a file: see [the design](../../design/whole-files.md).

**Cost.** `MATCH (n) DETACH DELETE n` leaves the chunks to the collector, so a count of all nodes shows them until then.

**What else was considered or tried.** Adding the two names to `Slots.isLayout` looked like the fix. Reading its callers showed that merges would then skip `~loose_keys` in one step and not take it up in the other.

**Test.** `FileHistoryTest.writersThatKnowNothingOfFilesLeaveThemWhole` and `WholeFilesTest.anEditThatWouldDamageThemIsRefusedByName`.
