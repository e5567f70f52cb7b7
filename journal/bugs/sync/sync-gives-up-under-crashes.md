# A sync gives up when two of the partner's nodes crash under one call

**Found by** a model, in a rehearsal.

**How it showed.** In a rehearsal, a sync gave up while each of three nodes was killed every 12 s, and the crashes were then made rarer. With the former rate on local nodes, the sync failed at 18% with "two nodes stopped while they served this call".

**Cause.** The Java client stops a call under which two nodes have died, in case it killed them. A sync always has calls under way. The rehearsal's sync had stood still for two minutes, which this does not explain; its starved nodes may never have had a majority.

**Fix.** The repeatable calls of sync, backup and restore are exempt. With 5,000 chunks, one command then got through all 36 crashes, in one run of 261 s on four shared cores.

**Cost.** A chunk that did kill nodes would be tried for [as long as a sync waits](sync-gives-up-in-a-long-outage.md).

**Test.** `SyncThroughCrashesTest.createsOverwritesAndDeletesRecords`.
