# A prop that differed at many forks or tags made a backup unrestorable

Found by a model, testing independently.

**How it showed.** With a prop of 1 MiB that changed before each of 90 tags, `backup` succeeded and `restore` called the file damaged. A
direct sync failed alike.

**Cause.** Only content could be cut between two versions. The writer had no limit on a chunk, and the reader refused over 80 MiB.

**Fix.** A record whose versions pass 4 MiB travels in pieces, chunks that hold only some of its versions. A history scan can be told to
stop within such a record, and both clusters then read it a few stops at a time, so neither holds all of it. The writer refuses what the reader would.
`restore` cuts the oversized files of older backups anew, in memory, and only their checksums vouch for them.

**Cost.** Such a record is read about twice on each side. Chunk format 3 has a new kind of bound, and scans a new field.

**Not done.** Cutting only the chunk would have left each side reading all versions in one page, which a node refuses at an eighth of its
heap.

**Test.** `LargeVersionsTest`.
