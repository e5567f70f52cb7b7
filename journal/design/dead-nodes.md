# Collection without a node that stays away

**The problem.** Only a gateway knows its open transactions, so the collector asks every node. A silent one may be cut off and still have clients. It held back all garbage, all pruning and the erasing of deleted forks for 24 hours, unless an operator retired it.
Among 600 machines one is often down, and rows of deleted forks fill the catalog meanwhile.

**The choice.** The catalog's leader marks the node's [lease stop](commit-lease.md) as *given up*, and the collector then passes the node over. Three things make that safe.

| What could go wrong | What prevents it |
| --- | --- |
| The node comes back, and commits a transaction whose reads were swept | It gets a lease only by removing the row, and so learns that it was given up. Transactions that began before cannot commit. Its floor for snapshots starts anew, as after a restart |
| It commits before it has reached the catalog | Every shard has logged a version of the catalog that shows the node as given up, and refuses commits and reads that go by an older one. Only then is the node passed over |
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

## The fence in place of a timer

At first a node judged by its own clocks whether it might have been given up: from two minutes after its last renewal, its commits had the shards check that no sweep had touched what they named. The margin was 30 s, and a machine whose clocks both stand still has none.
The missing fact was on the other side: a shard did not know that somebody had been given up.

| Option | Verdict |
| --- | --- |
| Always send that check | A range read in every commit that follows a read, and false conflicts with flags, which a weak transaction must not have |
| Have the check look only for sweeps | Still false for a blind `put` of an id that was rightly swept meanwhile, and no help for reads |
| Each sweep's commit and each pruning carries the version | Two new paths into the shards' state |
| **Tell all shards once, before the collector may pass the node over** | Chosen. Shards already store a catalog version below which they serve nobody, for erased forks, and every read and every user's commit is already checked against it. So no request has a new field |

The gateway checks its own row in the very copy of the catalog whose version an attempt carries. The check of flags, the wait for the catalog and the second lease are deleted.
The price is one log entry on each shard, and that nobody is passed over while some shard has no majority. `DeadNodeTest.shardsTakeNoCommitFromANodeThatHasNotHeardThatItWasGivenUp` lets the node reach the shards but not the catalog. It passes on 26 seeds, and failed on 3 of 3 with the shards left untold. Four real nodes went on 230 s after a kill, and took the node back.

A node that is retired in its absence [gets the same fence](../bugs/collection/retired-node-commits-over-a-sweep.md), only sooner.

**What remains.** A node that refuses connections for a few seconds, as in a restart, still defers that pass's garbage.
