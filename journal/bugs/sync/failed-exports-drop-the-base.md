# Four failed exports made the source forget the last good one

**Found by** a model, testing independently.

**How it showed.** After four exports that wrote no file, `--since` with the last good stamp was refused once retention had passed. Failed backups did the same, and the next one sent whole branches.

**Cause.** A plan's end was pinned when it was planned, and the four highest stamps were kept, finished or not.

**Fix.** A plan's pins are [its own until it has finished](export-ends-a-backups-pins.md), and only finished ones count among the four.
An unfinished end is not simply dropped, since a partner may have applied those of its files that were written. It goes when there are four newer ones of any sort.

**Cost.** Up to four more snapshots of a branch, until later exports finish.

**Test.** `FilePinsTest.failedExportsLeaveTheLastGoodOneAsABase` and `failedBackupsLeaveTheLastGoodOneAsABase`.
