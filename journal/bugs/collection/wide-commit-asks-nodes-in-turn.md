# One late leader made a wide commit ask every other node in turn

**Slow, but right. Found by** reading the path of a sweep's deletion, for [the pass on 1,000 nodes](../../measurements/sweep-at-full-size.md). No run has shown it there.

**Cause.** A commit goes only to nodes that have answered within half a second. `Committer.leadersOf` asked all at once, and then waited for the answers one by one.
If one took over half a second, the others' had lapsed by then, and each remaining node was asked again, in turn. On 1,000 nodes some leader is always that late, and at 10 ms for each question that is up to 10 s, twice in each attempt.

**Fix.** On over 32 shards, each shard's leader is awaited by a fiber of its own. An answer may be older than half a second when the commit is sent, as the early ones always were.

**Cost.** A fiber for each shard of a wide commit.

**Test.** `WideCommitAmongElectionsTest.oneLateLeaderDoesNotHaveTheOthersAskedInTurn`: 32 nodes, 50 ms for a question, and one late shard. The commit left after 1,910 ms, and now leaves after 570, on six seeds each.
