# On a slow shard, a commit's outcome could never be learned

**Found by** `torture`, once, on two contended cores. With three busy loops beside it on those cores, the same seed left 276 outcomes unknown after three minutes of asking.

**Cause.** Each question logged a refusal and then searched the journal from the commit's time on. Its asker waited 700 ms, asked again, and so threw that work away and queued the same again.
If one answer took longer than the timeout, none ever arrived, and the search grew with each failure. The recovery of prepares asks the same way, so their locks stayed too.
A question about an hour-old commit on a busy shard would meet this with no fault at all, and would slow the searches that were batched with it.

Reading `resolve` showed a second cause. An empty shard was dropped two hours after its last split, by the clock, although `resolve` is promised for the retention. Questions then went to a shard that was gone, for ever.

**Fix.** A leader answers a repeated question with the work of the first, and keeps a slow answer for ten minutes (`OutcomeLookups`). That is safe because it cannot be told from a delayed reply.
Long searches are batched apart from short ones. An empty parent stays for as long as its journal would, and after that the answer is that the commit is too old.

**Cost.** Up to 16,384 kept answers for each leader. Empty shards stay for the retention.

**A split gives no wrong answer.** That was suspected, and a model read the code for it and found none. A refusal is logged before the split, and so copied to the child, or is sent on to the child.
No prepare is open across a split, every edit makes its anchor's shard take part, and shards' ids are never used again. `questionsThatRaceCommitsAndSplits…` asks through four generations of shards while commits are under way.

**Tests.** `ResolveTest`.
