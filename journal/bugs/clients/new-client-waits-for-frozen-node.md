# A new client got no weak read beside a frozen node

**Found by** a model, testing independently. The fix for [suspended nodes](../transactions/suspended-node.md) had caused it.

**How it showed.** With one replica and the catalog's node frozen, or on the smaller side of a cut whose other node was frozen, a new client waited for "another node to tell the time". Older clients were served.
A second model found the same with two nodes that had restarted on the smaller side, and so could not tell each other the time.

**Cause.** A node that was in reach and silent counted like one that had shown the clock to be behind.

**Fix.** Silence is a verdict of its own. A node that shares no shard needs no answer, and one that reaches no majority of those it asks is cut off, whatever the rest do.

**Tests.** The two about new clients in `PartitionReadsTest`.
