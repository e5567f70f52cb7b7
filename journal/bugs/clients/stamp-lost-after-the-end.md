# A stamp could no longer be had after the end

**Found by** a model that reviewed the first form of [stamps on demand](../../design/stamps-on-demand.md), before any release.

**How it showed.** On a healthy cluster, programs that worked with 0.4.1 began to raise. On more than 16 shards, `tx.snapshot` after a writer's `with` block raised `InvalidArgument`.
A reader's `commit()`, its `stamp` and a lone query's `stamp` raised `Conflict` once what was read had changed, and `query --json` printed a null stamp. So did a result that `run` had returned, on any branch of several shards.
The fault harness took each of those errors for a stamp that was rightly withheld.

**Cause.** The leaders were asked only when the program looked. By then there may be no right answer: the next change of what was read can be stamped below an earlier commit of another shard.

**Fix.** One rule: the leaders are asked before the end if the program can look afterwards.

- A lone query and a transaction outside `run` always can, so they ask beside their first read, as in 0.4.1.
- `run` says so in its commit (`Commit.shows_snapshot`). Python knows by the count of references that the function has kept the transaction or a result. Java cannot know that, so any query counts, and returning the transaction. That round does without a silent shard, since the program may never look.
- After a conflict, a function that wanted the stamp gets it with its first read. Python's `commit_async` of a reader asks before it returns, so that `run` sees the conflict.

**Cost.** On more than 16 shards, lone queries and transactions outside `run` again call every leader. So does a Java `run` that makes a query.

**What is left.** A writer in `run` has no snapshot stamp after its commit, unless Java's rule covers it. Programs keep a writer for its commit's stamp, as the night does, and nothing tells those from one that will look.
A Java reader that escapes in another way than by being returned can still get `Conflict`.
A leader that takes over a second to answer counts as silent. On five starved nodes with splits and a jumping clock, that alone withheld up to four stamps in 45 s.
Beside a silent shard, a Java callback that asked got an `IllegalStateException` about blocking calls. It now gets `UnavailableException`.

**Tests.** `test_a_stamp_is_there_after_the_end_though_what_was_read_has_changed` on 17 real shards, the rest of `test_strong_stamp.py`, `TrailingSnapshotTest`, `StrongStampTest.aCommitThatShowsItsSnapshotConfirmsItUnlessAShardIsSilent`, and the campaign.
