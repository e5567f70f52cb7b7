# Merges held memory that the budget did not count

**Found by** a model, with a test of all jobs on data of extreme shapes.

**How it showed.** Six merges of 40 values of 530 kB each ran at once on a heap of 192 MiB. The guard found 153 MiB in use, of which requests accounted for 43, and stopped three of them.

**Cause.** From the code, there were three gaps. A page of changes paid for the copies of its largest value only, though all are written together. Nothing paid for a buffer on its way to the spool. And the steps after the changes, such as the search for cuts and the check of late commits, read on no account, so the guard could not stop them either.

**Fix.** A page pays for all that it writes. The spool's buffer is at most a 128th of the heap, and counts eightfold while it is written. The later steps count their largest page.

The last two never wait for room, but make others wait. A merge holds other accounts then, and [would wait for itself](merge-of-large-contents-starves.md).

**Cost.** On a small heap, fewer pages of large values are merged at once. Below 512 MiB the spool is written in smaller pieces.

**Test.** `MergeStepsMemoryTest`.
