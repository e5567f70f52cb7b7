# A shard of compressible props never refills a disk that would hold it

Found by a model, testing independently. A shard of 5 MB, whose props were 240 MB of repeated text, was never copied to a disk with 380 MiB free.
The node fetched 190 MB and dropped it, every 28 s. A node that was only down during the writes stayed behind in the same way. Release 0.2.0 fails there too.

**Cause.** Tables are compressed, and the reserve, `status` and splits count those bytes. A snapshot is spooled uncompressed, and `SnapshotSpool.hasRoomFor` asks for as much again for the load.

**Considered.** Compressing the spool only halves the need, since the load is still counted in full. Counting the load by the spool's compressed size is unsafe: a chunk of small records
compresses well and their table does not, so the load could fill the disk, which stops the log. A load that can be given up while the node runs would leave a joiner that has acknowledged a state which it lacks.

**Fix.** The store says what each chunk will take, by writing it with its own table writer, or with RocksDB's, to no disk (`Store.bytesToHold`). That figure is kept in the spool, so a start can use it too.
A chunk that the store would halve is spooled deflated.

**Cost.** Every chunk is encoded once more, and a compressible one is deflated twice more. The time was not measured. Spools of earlier builds load as before.

**Test.** `CopiesWithoutRoomTest.aShardOfCompressiblePropsRefillsADiskThatHoldsItManyTimesOver`, and `FootprintsTest`, which compares the figure with the real files. The case that showed it now refills on real disks.
