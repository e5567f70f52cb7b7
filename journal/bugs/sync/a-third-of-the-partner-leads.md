# A third of a partner's nodes did all of a sync's work

**Found by** a model, in the samples of the run on 1,000 nodes, whose sync took 108 s with the partner half idle.

**How it showed.** From second 80, four of twelve nodes each sent 200 MB a second, and the others next to none. The source never had over about 190 calls under way, where twelve leaders would have been given 576.

**Causes.**

- An idle machine loses 13 to 48% of the little time that it wants, and the same machines lost under 11% in the sync. So before the sync the leaders of each copyset had gathered on its "quietest" node. The sender has a queue of 48 calls for each leader at the start.
- Each chunk reads its mirror's parent, all at one shard. From 200 such reads a second the cluster counted as busy. Restarted nodes then ran their scratch cluster, led nothing meanwhile, and lost their claim to their shards. Six did so at once.

**Fix.** A cluster with mirrors is not busy for up to 100 reads a second for each node, if it has next to no commits. While it is not busy, no leader moves for its machine's noise.

**Cost.** Light readers of a partner may be served from a noisy machine. A restarted node leads again while it is cold, which in the midst of crashes may be no gain. A cluster's very first sync may still find its leaders gathered. The gain has not been measured on one machine.
On 1,000 nodes the sync then became [slower](../../measurements/sync-at-full-size.md), probably because three times the calls overfilled the partner.

**Tests.** `NoisyHostsTest.aQuietPartnerKeepsAllItsNodesLeading`, and a case in `CensusTest`.
