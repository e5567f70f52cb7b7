# Rules, and sync files that wait for their base, end the nodes at every start

**Found by** a model, testing independently.

**How it showed.** 17,000 rules of 4 KB ended nodes with 192 MiB, and again within seconds of each restart. So did an export of 4,000 labelled forks that was applied before the one that it builds on: the janitor parsed all waiting runs once a minute, on one node after the other.

**Cause.** `Draft.put` asked for room only for branches, pins, labels and writers. A row of 150 KB counted as one row, and a delivery carries its branch's labels, which grow tenfold when they are parsed.

**Fix.** `CatalogRoom` weighs the rows of all tables against [one limit](../../design/counting-at-the-doors.md). Reading it turned up a third way: the log of backups was parsed whole by every backup and stayed parsed, 32 lists of all branches. It is now kept as bytes, and cut to four records when room is short.

**Cost.** Fewer branches for a given heap; see [the backup that was refused](backup-of-a-full-catalog.md). A catalog that 0.6.0 let grow beyond the heap still needs a larger heap once, to be shrunk.

**Test.** `FullCatalogTest`.
