# The loser of a race got a final error

**Found by.** A model, testing independently.

**How it showed.** On a branch of several shards, a strong `run` that had lost a race raised `AlreadyExists` or `ConditionFailed`, which it does not retry.

**Cause.** One shard's refusal was preferred to another's failure to check the reads.

**Fix.** A refusal stands only if every shard that holds reads has checked them. Otherwise the commit is tried again, and conflicts. Where the gateway itself refuses, it checks the reads against the leaders' latest state, no longer up to its own clock.

Checking the reads again after every refusal was the first plan. The refusal ends the leases, so beside a busy entity a true refusal would have turned into conflicts without end.

**Cost.** None seen.

**Tests.** `RefusalsTest.aRefusalWaitsForTheShardThatChecksTheReads` and `aTrueRefusalIsGivenAlthoughItsReadsAreBusy`; `refusals` in `torture`, and the campaign.
