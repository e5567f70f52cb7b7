# A fork from before the founding had no root

**Found by.** A model, testing independently.

**How it showed.** In a young cluster, a fork at an hour ago was a branch without `root`.

**Cause.** A stamp was compared only with the retention.

**Fix.** A fork or tag of the past reads `root` there, and is `Expired` without it.

**Cost.** One read.

**Tests.** `TrueSnapshotsTest.thereIsNoForkFromBeforeTheFounding`.
