# Readers of large entities ran a node with many cores out of memory

**Found by** a model, testing independently. 16 digests, or 32 frames, of entities with 15 MiB of props killed a node of 512 MB. The heap's budget was meant to have ended that, but on 12 cores both still did.

**Cause.** A reader draws memory once a shard has named a record's size. To learn the size, the shard unpacked the record's block and copied the value, and the row cache did so again to find the row too long.
That took 30 to 45 MiB on each lane and worker at once, before anybody had paid. A cursor that only passed the block held it too.

**Fix.** A cursor knows a value's length without the value. Of a block over 512 KiB it verifies the checksum piece by piece and holds only the head, since a large value is always a block's last.
I thought of a permit for large blocks, but lanes would have had to wait for it.

**Cost.** A value of over 512 KiB is read from the page cache twice.

**Test.** `LargeValuesTest`.
