# Merges of large contents starved themselves of memory

**Found by** a model, with a test of all jobs on data of extreme shapes.

**How it showed.** Three merges of two contents of 15 MiB each ran on a heap of 192 MiB. One took 35 s, one 114 s, and the third had not ended after eight minutes.

**Cause.** From the code, there were two causes. A small merge waited for room while its own page held that room. And the pages of a large merge queue for memory, where the first may have others refused so that it can finish. One refused page began the whole job again.

**Fix.** A small merge that finds no room becomes a large one. A page that is refused before it has had any effect gives up what it holds, and queues again.

**Left.** The estimate for merges is still low. With values of half a region, the guard stopped one in one of two runs. A small merge now pays threefold, and the test accepts that refusal, unless the budget knew of almost nothing. The two largest shapes run on 384 MiB.

**Cost.** More merges take the slower way while memory is short.

**Test.** `ExtremeJobsTest`.
