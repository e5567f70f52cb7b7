# A frame's double was stored as an integer that the entity no longer had

**Found by** a model, testing independently. No release has this bug.

**How it showed.** A prop was 3, and another client set it to 0.5. A strong transaction then wrote a new frame with 3.0, and the integer 3 was stored. The same happened when the transaction had itself deleted the entity and made it anew.

**Cause.** The [fix for joined frames](frame-after-a-join.md) compared the frame with a separate weak read, which trails, and lacks the transaction's edits.

**Fix.** The separate read is strong. The transaction notes which props of which entities it has edited, and reads those rows itself. A weak one that has read a frame compares with its own snapshot, which that frame came from.

**What did not work.** Weighed and not built: reading all rows in the transaction once it has any edit. A strong transaction that writes a frame in chunks, and reads nothing, would then conflict with other writers.

**Cost.** The read goes to the rows' leaders, which the commit needs anyway, and after a conflict to all the branch's leaders. A strong transaction that writes a cell twice, the second time as a whole double of a new frame, has read that row and can conflict. After a query that writes, that holds for all rows with such doubles.

**Test.** The first three of `test_whole_doubles.py`.
