# A watch over appends to a long series stalled the cluster

**Who found it.** A model that tested with 30 years of readings in one list.

**How it showed.** A reader's watch behind 18 appends never answered, and small commits on other branches failed meanwhile.

**Cause.** A page compared 16 commits at once on the lane. For each it read and decoded the whole entity before and after, and then dropped the result for being over 512 KiB. The page outlasted the call, and the client asked for it again.

**Fix.** `Difference.ifSmallAt` counts stored bytes as they arrive, and gives up after 1 MiB, before it decodes any. A page begins with 4 commits at once, doubles that up to 16, and falls to 1 after a large one.

**Rejected.** A cap on the reader's account would spare the one large reply too. But accounts count reads ahead, so ordinary commits of deep forks would lose their changes.

**Cost.** A page of 16 small commits takes three rounds of reads instead of one. A large record is still fetched once for each commit.

**Test.** `CommitLogTest.aWatchGivesUpOnALargeEntityAtItsFirstPageAndGoesOn`.
