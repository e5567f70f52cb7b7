# Usage that outlasts a restart

An operator who asks in the morning why the night was slow had two problems. A restart erased `usage` and `slow`. And all 20 rows of `slow` were the sync's chunks, since each period kept only its 20 slowest requests.

**Where to keep it.** A table in the catalog would survive a lost disk, but every node of 1,000 would write to the one group that all of them hear from. So each lane keeps its own periods in its node's store, under the node's own keys.
Once a minute it writes those that have changed, and it does so again when the node drains. Nothing is flushed for their sake, since a flush costs the night more than the figures are worth. So a crash loses what came after the last checkpoint.
Periods are now bounded by the cluster's time and not by the lane's own clock, which begins anew with the process. A node that starts with other lanes shares the old lanes' periods among its new ones.

**Which slow requests to keep.** A filter cannot find what was dropped. Keeping 20 for each user and kind would make a period as large as 400 users times ten kinds. So a period keeps 60: the 20 slowest, which the unfiltered list needs, and then each user's and kind's slowest in turn.
A request over 10 ms now costs a look-up by its kind before it is compared. That was not timed.

**Test.** `UsageReportsTest`, and `UsageAfterRestartTest` on a real node.
