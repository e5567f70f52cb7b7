# A watch made room for large records that it would drop

**Who found it.** The simulation: seed 102 of the test below on 0.5.0, and later seed 1.

**How it showed.** A node counted 79,167,488 bytes in use, where 67,500,000 are allowed.

**Cause.** A page of a watch compares its first 4 commits at once. The shard told each read that the entity's record needs 4.5 MB. Each then drew room for that and for 2 MiB of records before it, three times over, and fetched the record, only for `Difference.ifSmallAt` to drop it for being over 1 MiB. That is 19,791,872 bytes for each commit, and four times that is the figure to the byte. So the test passed only while the four reads did not all overlap.

**Wrong guess.** A hedged or repeated read. The sum needs none.

**Fix.** `ifSmallAt` gives its account a limit for one record. `LayerReader` checks the size that the shard names against it, before it draws memory or asks again. So the large record is no longer sent, which [the earlier fix](watch-decodes-what-it-drops.md) had left as a cost.

**Rejected.** Beginning with 3 commits would meet the bound, but a page that meets large commits after small ones compares 16 at once. A cap on the whole account would count reads ahead.

**Cost.** If a fork has replaced an inherited record of over 1 MiB with a small one, its commits to that entity may come without their changes. The client then asks for a `diff`, as for any large commit. A record that fits in a reply's room, 2 MiB from one shard, is still fetched.

**Test.** `CommitLogTest.aWatchGivesUpOnALargeEntityAtItsFirstPageAndGoesOn`, unchanged. It passes on seeds 1 to 40 and 102.
