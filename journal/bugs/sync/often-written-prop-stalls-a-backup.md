# A backup stalled on one prop that was rewritten before each of thousands of forks

**Found by** a model, testing independently at the system's limits.

**How it showed.** `main` had 750,000 rows, and a prop of 1 kB that changed before each of 5,000 forks. The backup stopped at 80%, and failed after 627 s. With a prop of 700 bytes it took 33 s.

**Cause.** Past 4 MiB, a record's versions are read some forks at a time. The window grew only after an empty read, so a record that changed at every fork took 5,000 scans. For each, the shard built a list of the layer's changed records, though the scan named its one key.

**Fix.** The window doubles after any read of under 512 KiB, and a scan of one record needs no list.

**Cost.** A chunk with such a record can be up to 1 MiB larger.

**Test.** `LongTrailTest` counts the scans, and had 5,000 before the fix. Only the tester's script covers the list.
