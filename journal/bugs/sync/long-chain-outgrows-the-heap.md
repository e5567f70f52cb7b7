# Hourly backups of thousands of forks run the command out of memory

**Found by** a model, testing independently.

**How it showed.** With 3,000 empty forks, backup 9 failed in a heap of 64 MiB, and backup 41 in 256 MiB.

**Cause.** Each backup lists every branch, and the command plans a restore of the whole chain before it stores the index. Only `--keep` ended a chain.

**Fix.** A chain also ends when its entries take about half of the heap.

**Other ways.** Leaving unchanged branches out needs a new format, and does not help forks that do change. Without the plan, backups would succeed that no restore in such a heap can load.

**Cost.** More full backups in a small heap. A restore may need as much heap as the backups had.

**Test.** `RepositoryFaultsTest.aChainEndsBeforeItOutgrowsTheCommandsHeap`.
