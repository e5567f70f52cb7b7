# Nobody read the log until the next start

Found by a model, by reading. A bit that rotted in the log of a running node did no harm until the node started again, which then set all its data aside, or with the only copy exited.
An idle node keeps a segment for half an hour or more, and a power cut starts all nodes at once.

**Cause.** Only the store was scrubbed.

**Fix.** One segment is read every 10 s, up to the end of its synced batches. A damaged one takes no more batches, and two rounds of checkpoints that spare no laggard release it.

**Considered.** Treating it as other damage, with a restart, would turn a harmless flip into a lost disk.

**Cost.** Up to 8 MiB read in 10 s. After damage, a laggard may need a snapshot. The read goes through the page cache, as the store's scrub does.

**Ruled out.** A reader suspected that the scrub halts a node on a damaged entry which is not in memory, as after a restart. An applied entry is dropped by the two rounds without being read. One that is still needed counts as damage to the log, as it must.

**Test.** `LogScrubTest`.
