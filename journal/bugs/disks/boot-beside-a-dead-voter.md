# A shard waits after a boot while another voter is down

**Still open. Found by** a model, reading the code.

**How it shows.** Two replicas of three run, and take no commits until the third returns or is declared lost.

**Cause.** A boot cannot be told from a rollback of the machine.

**Why there is no fix.** If it was a rollback, the silent voter may hold the only copy of a commit. The two see the same either way, so they either wait in both cases or lose that commit. [The design](../../design/boots.md) chose to wait.

**Test.** `StallsTest.aShardGoesOnAfterABootWhileAnotherVoterIsDown`, marked as expected to fail.
