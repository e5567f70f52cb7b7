# Fork rounds

## The problem

A fork must hold every commit that was acknowledged before it, and no commit that begins after it. Its gateway asked every leader for its clock, and then had every leader close the highest.
A leader could do that without an entry only under its ceiling and with a round of heartbeats, and a shard with a commit a second mostly has no ceiling left. The short ceilings of a fast takeover make that the rule.

In the simulation a fork of 409 shards on 100 nodes took 1,104 packets and 69 entries. On real nodes that only hold `main`, five forks a second caused about 45% of the wake-ups and syncs. Each gateway also made its own rounds, and opened its own connections to all nodes.

## Options

| Option | Why, or why not |
| --- | --- |
| Take the [witnesses'](witnesses.md) stamp, and close each shard when it is first read | Independent of the shards, and what is inherited never changes. But a commit that begins after the fork can be stamped below it, on a shard whose clock is behind, and so cross |
| The same, and each commit asks the witnesses for the last fork before it is stamped | Correct. It costs 16,000 packets a second and a round trip in every commit, also in a hot entity's turn. Five rounds a second cost 10,000 |
| Keep ceilings far ahead while forks stream | No entries, but every failover of `main` waits the ceiling out |
| **One call to each node, whose voters all promise the stamp** | Chosen. Unless writers pay, each node that leads must hear of each fork, so two packets a node is the floor |

## The design

Three things made one call enough.

1. **The stamp is proposed a little ahead.** A node notes what its leaders have acknowledged when the call arrives, waits until the stamp has come, and then promises it. I first wanted to propose the present, but on a busy branch some commit is always acknowledged while the calls travel.
   Promising without the wait would stamp commits ahead of the clock. The lead doubles when a second round was needed, up to 100 ms, and shrinks slowly.
2. **Followers answer too.** Their terms prove that the leader still led, as their answers to its heartbeats would.
3. **Votes carry the promise.** Shards at rest already had this: a node syncs one ceiling a second for all its groups, and after an entry with `may_rest` a successor starts above what its voters report. While forks stream, all entries have that flag.
   The promise lies in the past, so a successor waits for nothing. All voters must promise, since one disk may go back, and a change of voters waits for the next entry.

The leader of the first shard makes the rounds for all gateways, with a pause that grows to 100 ms at 1,000 nodes. So a stream costs at most 20 packets a second on each node, or 40 if every round needs a second.
A lone fork still logs its entries, which lets every follower serve it at once.

## The catalog

A fork is also a change of the catalog. Nodes below the first 32 poll at most every 300 ms, so a stream costs each 7 packets a second whatever its rate. The first 32 got an answer for every change, which at 120 forks a second would be 3,800 sends on the leader's control lane.
In a cluster with relays they now poll at most every 50 ms. That change was not measured by itself.

## Measured

In the simulation, on 24 nodes and 96 shards that take a commit a second each, before ceilings were shortened. Cells are packets and entries for one fork. About 48 of the packets are the catalog's, since all 24 nodes poll its leader.

| | Barriers | Rounds |
| --- | --- | --- |
| 5 forks a second | 312; 21.6 | 118; 2.4, nearly all for the first |
| The same at a given stamp | 317; 22.9 | 139; 7.4 |
| 125 a second, through any gateway | 244; 1.7 | 117; 0.5 |

On real nodes, with five forks a second of a `main` that had just gone quiet, in three runs of each build in turn. The newer build also has the other changes of this release.

| | 0.5.0: median ms; packets | Now |
| --- | --- | --- |
| 24 nodes, 96 shards | 17 to 19; 350 to 353 | 19 to 26; 113 to 135 |
| 3 nodes, 1,024 shards | 32 to 40; lost in the idle count | 23 to 29; 54 to 77 |
| 3 nodes, 16 shards, which pass a barrier | 14 to 16; 53 to 57 | 15 to 19; 69 to 74 |

Processor time was lost in the noise of the idle cluster, except in the last row, where it rose from 2 or 3 ms to 8 to 11. That is probably the short ceilings.

**The aim for 120 forks a second is not shown.** I had one run of each build, on an overloaded machine: six nodes, 256 shards, and 1,500 commits a second with a fifth on `main`. Nothing was refused, and both missed 50 ms.
0.5.0 had p99s of 66, 29 and 111 ms, and this release 123, 58 and 249. The median fork went from 103 to 63 ms, and remote reads from 0.09 to 0.20 a commit, probably because followers send a new fork's reads on.

## Planted bugs

Eight were planted against `ForkRoundsTest`. It caught four at once: votes without the promise, a successor that ignores the votes, no second round, and acknowledged commits ignored.
It missed a leader that counts without its followers, and terms that are not compared, because the true leader's node reported the commit anyway. Two cases now silence that node, or depose it in turn. A promise above the node's ceiling needed a case too.
The eighth, an unnoticed split, is still missed: nodes answer for all their replicas of the layer, listed or not, so it matters only if the child has moved to other nodes.

## What it costs, and what stands in the way

- Followers learn that the stamp is closed only with the next entry or beat, within about a second. Until then the leader serves the fork's reads, and may log an entry for that. A node that is cut off in that second cannot serve them.
- A fork still waits for the slowest node that leads. One that is 200 ms late is passed over, and its shards are asked one by one.
- A diff, a merge and a log of `main` still pass a barrier. They read every shard anyway.
