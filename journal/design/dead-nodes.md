# Collection without a node that stays away

**The problem.** Only a gateway knows its open transactions, so the collector asks every node. A silent one may be cut off and still have clients. It held back all garbage, all pruning and the erasing of deleted forks for 24 hours, unless an operator retired it.
Among 600 machines one is often down, and rows of deleted forks fill the catalog meanwhile.

**The choice.** The catalog's leader marks the node's [lease stop](commit-lease.md) as *given up*, and the collector then passes the node over. Three things make that safe.

| What could go wrong | What prevents it |
| --- | --- |
| The node comes back, and commits a transaction whose reads were swept | It gets a lease only by removing the row, and so learns that it was given up. Transactions that began before cannot commit. Its floor for snapshots starts anew, as after a restart |
| It commits before it has reached the catalog | From two minutes after its last renewal, each commit that follows a read also has the shards check that no named entity was flagged or swept since the snapshot |
| It reads what has been pruned | Shards already refused reads below their horizon, and pinned reads by an older catalog than the one that they pruned by. What a fork inherits [lacked that check](../bugs/collection/erased-fork-read-after-a-cut.md) |

The second row matters for a weak `put`. Without the check it brought a swept entity back alone, without the rest of its cycle.

| Option | Verdict |
| --- | --- |
| Refuse all writing transactions once a lease of three minutes has lapsed | My first plan. It would stop them three minutes into an outage of the catalog, where commits go on for ten |
| Take a refused connection for the end of the process, at once | A firewall can refuse too. It only shortens the wait, to 150 s after the node is absent, and the shards' check covers a node behind such a firewall |
| Give up when the commit lease has run out, after ten minutes | `HoldsTest` keeps a transaction through a cut of 13 minutes, and a machine may take as long to boot. So it is 15 |
| Shorten the 24 hours by which the fence trails a silent node | Every sweep would need two passes, and a transaction could still outlast the shorter time |
| Wait until its shards are rebuilt | That has no bearing on its transactions, and never happens on three nodes. The horizon still waits for a shard without a majority |

**Tests.** `DeadNodeTest` cuts off, pauses or crashes a node whose transactions have read rings of garbage, and brings it back at a random moment while passes run. It passed 15 seeds of each of its four absences.
With the shards' check taken out, one of 12 plays broke a ring. On four real nodes, collection went on 219 s after one was killed, and that node later rejoined.

**What remains.** Whether a commit carries the check still depends on the node's two clocks, with a margin of 30 s. If both stand still, a weak `put` in the moment after its return can revive a swept entity. No link can dangle, and nothing reachable is lost.
A node that refuses connections for a few seconds, as in a restart, still defers that pass's garbage.
