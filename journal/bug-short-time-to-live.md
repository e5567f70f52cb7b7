# A pause during a fork shortened its time to live

**Found by.** A model, testing independently.

**How it showed.** A fork with `ttl=30`, made through a node that was paused for 40 s, was gone 3 s after it had been acknowledged.

**Cause.** The node's old copy lacked the latest heartbeats, which looked like a gap in the cluster's time. The fork's row counted that gap, the catalog never recorded it, and the difference was taken off.

**Fix.** An update that sees a gap guards the heartbeat's row (`Ages.confirmedBy`). If the gap is only the copy's, it runs again on a fresh one. `ttl` and `restore` do the same.

**Cost.** None without a gap.

**Other ways.** Always guarding the heartbeat would let it starve a call for 20,000 forks.

**Tests.** `OldCopyTest.missedHeartbeatsDoNotShortenATimeToLive`.
