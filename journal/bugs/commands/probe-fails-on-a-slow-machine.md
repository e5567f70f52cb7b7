# `probe reservoir` failed on a slow machine

**Found by** `ProbeTest`, on two contended cores and again beside other runs.

**How it showed.** "The cluster is overloaded", and no figure.

**Cause.** The probe's 256 clients can overload a slow node, which rightly refuses some of them. The probe took any refusal or unknown outcome for a failure.

**Fix.** Such a client learns its outcome, waits until the cluster answers, and goes on. The probe still checks that no take was lost.

**Cost.** None.

**Test.** `ProbeTest.aCrowdEmptiesAReservoirWithoutOverdrawingIt`, which meets the case only when starved. One core was not enough to show it. With the nodes stopped for 350 ms of every 380, the probe failed before the fix and passed after it, in one run each.
