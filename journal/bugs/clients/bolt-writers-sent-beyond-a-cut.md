# A strong write over Bolt could wait a minute in a split

**Found by** a model, testing independently. 0.4.0 stalls too.

**How it showed.** Five nodes were split two to three, with a branch's shards on both sides. One driver read weakly, in write mode, from a shard of the minority. In one run of two, another driver's strong write to a healthy shard ended after 60 s in `TransactionTimedOut`, which drivers do not repeat.

**Cause.** The refused read sends all writers of its machine to the other side. Why the node there did not end the write was only read from the code: it spares a transaction while it can confirm the branch.

**Fix.** A node that holds part of a branch sends on only connections that have read weakly. A node ends a waiting strong read by the rule by which it sends all drivers away, with a transient error, so a driver that mixes both kinds comes back.

On five real nodes, the strong writer's slowest call then took 1.4 s in such a split, 0.7 s with the two nodes killed, and 0.6 s with their packets dropped. Weak drivers took up to 34 s, 4 s and 62 s for their first call, and some of those failed.

**Cost.** On a node that lacks the catalog and some of a branch's shards, a strong query ends after 2 s even if it needs none of those. A commit is never ended so.

**Test.** `SharedTableTest`, and `RoutingTest.strongWorkThatFollowsASearchToAMinorityIsSentBack`.
