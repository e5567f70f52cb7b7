# `status` omitted an outage that left no majority

**Found by** a model, testing independently.

**How it showed.** Three of four outages of two nodes in three were missing under "In the last day".

**Cause.** Only the catalog's leader takes attendance, and there is none meanwhile.

**Fix.** Each node reports the latest break in the surveys that reached it. If all had a break at the same time, for 5 s or more, the leader records that the catalog's majority had stopped answering. It names no node, since it cannot know which were at fault.

**What did not work.** At first a node counted only from its first survey, and so missed an outage just after the founding.

**Cost.** Two fields in a node's report. A stop of all nodes is still not listed, since none remembers it.

**Test.** `RecentTroubleTest.namesNodesWhoseLossLeftNoMajority`.
