# A request that was slow to drop its memory escaped its verdict

**Found by.** `HeapGuardTest`, in a full run on a saturated machine.

**How it showed.** The one request that had filled the heap got `Unavailable`, and not the final `InvalidArgument`. The log had three alarms within 0.25 s.

**Cause.** The request was stopped by one alarm, and its memory came free only after the guard had raised another. The credit went to that last alarm, which had stopped nothing.

**Fix.** Memory that comes free is credited to the last alarm that stopped any work, and a stopped request waits for its verdict while that is its alarm.

**Cost.** While the heap stays full, such a request may wait longer for its error.

**Test.** None staged it then, and [a gap remained](request-outruns-the-guard.md).
