# A shard of compressible props never refills a disk that would hold it

**Still open.** Found by a model, testing independently. A shard of 5 MB, whose props were 240 MB of repeated text, was never copied to a disk with 380 MiB free.
The node fetched 190 MB and dropped it, every 28 s. A node that was only down during the writes stayed behind in the same way. Release 0.2.0 fails there too.

**Cause.** Tables are compressed, and the reserve, `status` and splits count those bytes. A snapshot is spooled uncompressed, and `Spool.hasRoomFor` asks for as much again for the load.

**Considered, and not tried.** Compressing the spool only halves the need, since the load is still counted in full. Counting the load by the spool's compressed size is unsafe: a chunk of small records
compresses well and their table does not, so the load could fill the disk, which stops the log. A fix needs both a compressed spool and a load that flushes, checks its room as it goes, and can be given up
while the node runs. Today it can be given up only at a start.

**Test.** `CopiesWithoutRoomTest.aShardOfCompressiblePropsRefillsADiskThatHoldsItManyTimesOver`, which is expected to fail. The simulated store does not compress, so a fix also needs a run on real disks.
