# A pause during a fork shortened its time to live

**Found by.** A model, testing independently.

**How it showed.** A fork with `ttl=30`, made through a node that was paused for 40 s, was gone 3 s after it had been acknowledged.

**Cause.** The node's old copy lacked the latest heartbeats, which looked like a gap in the cluster's time. The fork's row counted that gap, the catalog never recorded it, and the difference was taken off.

**Fix.** An update that sets a time to live guards the heartbeat's row. It so runs again if its copy was old, or if it was held up for over a beat (5 s) on its way. A restore, or a call for over 1,000 forks, could be starved by that, and guards the row only if it sees a gap (`Ages.confirmedBy`).

**Cost.** A change that meets a heartbeat runs twice.

**Other ways.** The first fix guarded only on a gap, which missed an update that was worked out before the pause and sent after it. A time to live counts from when the fork is made, so one whose answer alone is held up has less of it left, and nothing can mend that.

**Tests.** `OldCopyTest.missedHeartbeatsDoNotShortenATimeToLive` and `aTimeToLiveCountsFromWhenTheForkReachesTheCatalog`.
