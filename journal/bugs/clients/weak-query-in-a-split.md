# A weak query used up its timeout in a split of five nodes

**Found by** a model, testing independently.

**How it showed.** With five nodes split two to three, a weak `MATCH (n:T) RETURN n` raised `CutOff` after all its 10 s, too late for the [second run](../transactions/weak-run-fails-in-a-split.md).

**Cause.** A query makes many reads in its first request. The client sends a refused first request to other nodes, and at last accepts a stale snapshot, but did not set `after_cut` for that. Each refusal also took seconds: the node waited 2 s to push the scan to the shards, and then 3 s for an ordinary read.

**Fix.** Once no node is fresh, both clients set `after_cut`. Before a scan, a walk or a search of an index, the node checks whether a shard's majority is out of reach. If so, it goes straight to ordinary reads, and gives each first try 250 ms.

**What did not work.** The first guess was that `run` gave up too early. Setting `after_cut` after the first refusal was not built: the other side would then refuse a point read that it can serve fresh.

**Cost.** A weak query looks through the branch's shards in the node's own map. In a cut, a snapshot from before it is read without indexes or pushing.

**Test.** `WeakAvailabilityTest.aSecondRunReadsShardsWithAndWithoutAMajority`, `CutOffQueryTest`, and the last of `test_routing.py`.
