# A damaged segment of the log stayed on a node that was cut off

**Found by** a model, testing independently. The scrub met a flipped bit while the node was cut off. The segment stayed, `status` said healthy, and a later clean restart set the node's data aside.

**Cause.** The [scrub](log-not-scrubbed.md) ran two rounds of checkpoints, once. Those drop only applied entries, and a leader that is cut off holds some that it cannot commit.

**Fix.** What the rounds leave in the damaged segment and those before it is written again, and they are released. An entry that is still in memory is written from there, so damage to that very entry costs nothing either.

**Cost.** None.

**Test.** `LogScrubTest.aDamagedSegmentGoesThoughItHoldsEntriesThatCannotBeCommitted`.
