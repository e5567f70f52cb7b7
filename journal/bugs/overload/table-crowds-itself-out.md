# A table of large entities was refused on an idle node

**Found by** a model, trying calls at their limits on heaps of 512 MB. One `db.table` of three entities with 15 MiB of text, in eight forks, failed after 10 s with "other requests fill this node's memory".

**Cause.** Up to 64 branches were read side by side, each on its own account. Those that were done held their rows while the others waited for that memory. A page could end only after all 64, and the limit of 64 MiB counted them together.

**Fix.** The rule of sync's chunks, now in `Parallel.mapWhatFits`: work that runs side by side never waits for memory, and what finds no room is left for the next page. If not even the first branch fits, it is read alone and waits in line.
Branches that have read much also stop when the page's time is up. The limit of 64 MiB is for one branch.

**Cost.** A table of large entities takes a page for each branch or two.

**Test.** `LargeEntityMemoryTest.aTableShowsALargeEntityInManyForks`.
