# A revival brings back an entry that never committed

**A stated limit. Found by** a model, reading the code.

**How it shows.** A leader is cut off with one entry in its log. The others go on without it, and are then lost. After a revival from the old leader and `--accept-branch`, that entry's entity exists.

**Cause.** A revival applies the survivor's whole log.

**Why there is no fix.** Had the entry reached a follower just before the cut, the next leader would have committed it, and the survivor's disk would be the same. Dropping the end of the log would therefore lose acknowledged commits, and on a follower nearly always the last one. The quarantine gives the admin both states: the kept stamp has no such entry.

**Fixed where two survive.** Of five replicas, two can be left. The revival took the one with more entries, even if the other had an entry of a later term, which proves that those never committed. It now compares last terms first, as an election does, once the cluster has version 2. That was found by reading. A simulated scene could not be made to hit the moment reliably, so `ShardPlannerTest` checks the order.

**Test.** `LimitsOfRevivalTest.anEntryThatNeverCommittedIsAboveTheKeptStampAndAppearsOnlyIfAccepted`.
