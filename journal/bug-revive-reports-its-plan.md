# `revive` said that a shard could not be revived, and revived it

Found by a model, testing independently. `revive --accept-loss` ran while a survivor was still starting. It exited with 1 and said that the node did not answer,
but the shard served again without 7 acknowledged entities, and the stamp up to which commits were kept was never shown.

**Cause.** The command printed the plan of a first, dry call. The second call plans anew, and revives whatever it can by then.

**Fix.** The command reports the second call's reply. The plan only fills in the shards that the reply to a retry no longer lists.

**What remains.** If that reply is also lost, a shard that was blocked in the plan is reported as one that may have lost recent commits, without a stamp.

**Cost.** None.

**Test.** `ReviveCommandTest`, which covers how the two answers are joined, and not the race.
