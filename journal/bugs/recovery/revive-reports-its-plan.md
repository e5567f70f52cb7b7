# `revive` said that a shard could not be revived, and revived it

Found by a model, testing independently. `revive --accept-loss` ran while a survivor was still starting. It exited with 1 and said that the node did not answer,
but the shard served again without 7 acknowledged entities, and the stamp up to which commits were kept was never shown.

**Cause.** The command printed the plan of a first, dry call. The second call plans anew, and revives whatever it can by then.

**Fix.** The second call spares the shards that the plan could not revive, and the command reports its reply. The plan fills in the shards that the reply to a retry no longer lists.

**What failed.** Reporting the reply alone. In one of three runs it no longer listed a shard that had been revived.

**Cost.** A shard whose survivor comes up during the command takes a second run. The request has a new field.

**Test.** `RevivalOfShardsTest.aSparedShardWaitsForTheNextRequest` and `ReviveCommandTest`. One shows that the node obeys, and the other that the command asks. They cover the parts, and not the race.
