# A shard waits after a boot while another voter is down

**A stated limit. Found by** a model, reading the code.

**How it shows.** Two replicas of three run, and take no commits until the third returns or is declared lost.

**Cause.** A boot cannot be told from a rollback of the machine.

**Why there is no fix.** If it was a rollback, the silent voter may hold the only copy of a commit. The two see the same either way, so they either wait in both cases or lose that commit. [The design](../../design/boots.md) chose to wait.

**No machine need be down.** In campaign seed 9500198 the catalog moved to a node, all machines lost power, and that node's disk went back to before the move. It answered that it had no such member, which an unmounted disk says too. So the others waited, and no token worked until `retire --lost`.

**Test.** `StallsTest` demands the wait in both cases, that `status` names the voter, and that the shard goes on once that starts or is declared lost.
