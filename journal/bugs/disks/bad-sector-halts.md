# A bad sector halted its node at every start

**Found by** reading the code against what Linux and the JDK do. The repair was built for wrong bytes, but a disk that cannot read a sector mostly gives `EIO`, and under a mapping the JVM throws `InternalError`.

**Confirmed** on three real nodes, with a preloaded library that fails `pread` in the first 4 KiB of one file. Each row is one run.

| Unreadable | 0.3.2 | Now |
| --- | --- | --- |
| A table of records | Halts at the first read | Fetches three shards again; healthy |
| A table of RocksDB, with the node's own metadata | Halts at the start | Sets its data aside and refills; healthy |
| A file of content | Halts at the first read | Fetches two shards again; healthy |
| A segment of the log | Fails to start | Sets its data aside and refills; healthy |

**Fix.** Bytes that cannot be read are damage, like bytes that are wrong (`Damage`). A write that fails still halts the node, since a repair needs a disk that takes writes.
The JVM throws a fault under a mapping at some later point, so the scrub reads a table's index and filter with `pread` before it looks at their mapping.

The import's scratch arrays were sparse mapped files, so a full temporary folder gave the same `InternalError`. They are now written once first, which gives the usual message.

**Wrong guess.** The first trial seemed to show a repair that never ends. The library knew the bad file by its name, which the rebuilt store used again.

**Cost.** A volume that fails reads for a moment now causes a repair. Nothing is erased by that until peers have replaced it.

**Tests.** `TieredRecordsTest.aFaultUnderTheMappingIsDamage`, `DamageTest`. The runs with the preloaded library are not in the suite.
