# A settled route left props that contradicted its link

**Found by** a model, testing independently.

**How it showed.** A pipe led from `a` to `b`. One side moved its start to `c`, and the other its end to `d`. With the first preferred, the link led from `c` to `b`, and the props said `c` and `d`.

**Cause.** Only the links were in dispute. Each prop had been changed by one side, so both changes were taken.

**Fix.** `EndProps` gives the reach the preferred side's value of each prop that names the same end of its links in all three snapshots. Nothing else was tried.

**Cost.** Four more reads for each hundred reaches in dispute.

**Test.** `MergeRouteDisputesTest.propsOfAReachBetweenJunctionsFollowItsLink`.
