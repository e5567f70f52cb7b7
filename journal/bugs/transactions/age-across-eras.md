# A stale snapshot from an earlier era gave an age of 5 s, however old it was

**Found by.** The campaign, once its judge compared every age with the lag.

**How it showed.** After all nodes had restarted on wrong clocks, a read lacked a commit of 6 s ago and gave an age of 5,001 ms.

**Cause.** The clock cannot tell how much time lay between two eras. Such a snapshot counted as stale, but was given the least age that says so.

**Fix.** It is given the greatest.

**Cost.** None.

**Tests.** `ClockRestartTest`, which now demands the true age, and `CampaignTest.promisesHoldWhileOneClockAfterAnotherIsWild`.
