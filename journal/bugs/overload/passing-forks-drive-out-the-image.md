# Passing forks drove the image off every node

**Slow, but right. Found by** `noisy-night.json` with 120 forks a second, in which the three p99s were about 3 s in one run and under 0.2 s in another.

**Cause.** A holder gave up its part as soon as it led any shard with a fork, since leaders need that memory for their cache. So many forks take places on every lane, the more so with 24 to a lane.
So every holder gave up its part within seconds, and no node had room to build it again. The keepers failed seven times in a minute to replace them, and the forks read from the shards meanwhile.

**Fix.** A holder gives its part up only once the forks that it leads get 200 requests a second. An idle leader still takes no new part, since its night may be about to begin.

**Test.** `EntityImageTest.aHolderThatComesToLeadForksGivesItsPartUpOnceTheyAreAtWork`.
