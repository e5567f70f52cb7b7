# A sync gives up when two of the partner's nodes crash under one call

**Found by** a model, in a rehearsal.

**How it showed.** In a rehearsal, a sync gave up while each of three nodes was killed every 12 s, and the crashes were then made rarer. With the former rate on local nodes, the sync failed at 18% with "two nodes stopped while they served this call".

**Cause.** The Java client stops a call under which two nodes have died, in case it killed them. A sync always has calls under way. The rehearsal's sync had stood still for two minutes, which this does not explain; its starved nodes may never have had a majority.

**Fix.** The repeatable calls of sync, backup and restore are exempt. With `-Dsync.chunks=5000 -Dsync.crashes=36`, one command then got through all 36 crashes, in one run of 261 s on four shared cores. The test usually runs with 600 chunks and up to 9 crashes, at the same rate.

**Cost.** A chunk that did kill nodes would be tried for two minutes. A sync still ends if a call gets no answer for that long.

**Test.** `SyncThroughCrashesTest.createsOverwritesAndDeletesRecords`.
