# Time that the cluster did not see

**Problem.** After a full stop with the clocks 25 hours ahead, an entity that was seconds old was collected. A node
cannot tell that from a stop of 25 hours, so neither may age anything.

| Option | Verdict |
| --- | --- |
| Stop the cluster clock while the cluster is down | Every age is right untouched. But a restart must then know the highest stamp in any log, and the stored time is not synced. Two clusters that sync would also differ by all their stops. |
| Detect the leap in `TimeKeeper` | Misses a suspended machine whose monotonic clock runs on, and the collector may run before the leap is recorded. |
| **A heartbeat in the catalog, and ages that skip its gaps** | One rule for every cause. A reader treats an overdue heartbeat as a gap itself, so there is no race. It costs a catalog entry every 5 s. |

Only the last was built. A time to live stores the total of the gaps when it was set, so a gap rewrites no branch's row.
The list holds 100 gaps; beyond that the oldest is moved up to the next, which makes nothing older.

The first version took a catalog without a heartbeat for one without gaps. A seed of `AgeTest` then crashed a young node back to
its founding copy, and the horizon leapt a day. The founding rows now hold a heartbeat, and a copy without one calls nothing old.

Two further faults showed when thinking through clocks that are set right again. The node's stored time can be lost in
a crash while the logs keep stamps a day ahead, so the heartbeat is now a floor for the clock, and a leap is flushed before it is used (without that, 3 seeds of 40 refused every commit). And the cluster
clock then stays a day ahead, so that "as of now" read yesterday; the catalog records the wall clocks' offset, and times are converted with it.
The drift of 1% towards wall clocks that had jumped ahead would have aged data by 14 minutes a day, and is now limited to a minute's distance.
