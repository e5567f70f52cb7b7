# A missing file of content halted the node instead of being repaired

**Found by** a model, testing independently.

**How it showed.** A `.blob` file was gone at a start, and a client read it before the scrub came to it. The node halted, start after start.

**Cause.** RocksDB reports all failures of the file system as `IOError`, and only those of a read counted as damage. This one came from opening the file.

**Fix.** RocksDB's `env/fs_posix.cc` and the start of `env/io_posix.cc` were read for their messages. A failure to open a file for reading, or to find its size, is damage if the cause blames the file: it is missing, the disk gives an I/O error, or the file system reports its own corruption. A lack of descriptors, memory or rights is not, since a repair would meet it too and give up whole replicas. Nor are failed writes, a full disk or a stale NFS handle. Of the other codes only `Corruption` is damage, as before.

**Cost.** The causes are matched by their English texts, since the Java binding has no code for them. Under a translated C library the node halts as before.

**Test.** `DamageTest` in the storage module, one case of which takes its error from RocksDB itself.
