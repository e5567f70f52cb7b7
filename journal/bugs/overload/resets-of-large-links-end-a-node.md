# Resets of large links ended a node

**Found by** a model, with a test of all jobs on data of extreme shapes.

**How it showed.** Three resets at once each put back 2,000 links of 10 KB, on a heap of 192 MiB. The guard logged 175 MiB in use, of which requests accounted for none, and in one of two runs the node died.

**Cause.** A reset reads in bounded pages, but paid for none. A page is in memory about ten times while it is written, and nothing limited how many resets ran.

**Fix.** A reset pays for each page and its writing, as a merge does, and so waits its turn.

**Cost.** Resets of large records run one after the other on a small heap.

**Test.** `ExtremeJobsTest`, with `PARALLEL_LINKS`.
