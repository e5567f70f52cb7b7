# Weak reads were old while all nodes were connected

**Found by.** The simulation's campaign first, which then excused it. Then a model, testing independently, on real processes.

**How it showed.** With one node on a new disk and another just booted, weak reads were 30 s old and lacked the client's own commits. After a power cut with two members of the catalog frozen, they lacked the last commit. No traffic was blocked in either case.

**Cause.** Three places took a wait for a cut: a shard that awaits a voter (`Fallbacks.ask`), a catalog that does (`Liveness`), and a comparison after a full stop while the catalog is silent or a shard has not resumed. The [earlier fix](stale-reads-while-shards-are-compared.md) had asked `Catalog.isInReach`, which a frozen member makes false too.

**Fix.** A wait counts as a cut only if the group that waits has a member to which this node cannot connect.

**Cost.** Availability. While a shard waits for a node that is within reach, weak reads are refused, where they were old. With a lost disk beside a boot, that lasts until `retire --lost`.

**What remains.** A node that is down cannot be told from one beyond a cut. So a boot beside a dead node still gives old snapshots, which say so. The campaign excuses that case alone.

**Tests.** `BootTest.weakReadsAreRefusedWhileAReplicaWaitsForANodeWithinReach`, which replaces the half of a test that demanded the old snapshot, and `SlowComparisonTest.aSilentCatalogIsNoCut`.
