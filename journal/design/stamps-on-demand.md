# Stamps on demand

> [Witnesses](witnesses.md) have since made a look cheap on many shards. Stamps on demand stay, since they spare the writers when nobody looks.

## The problem

A strong snapshot's stamp must hold every commit that was acknowledged before the transaction began, whatever the clocks say. Release 0.4.1 [saw to that](../bugs/transactions/strong-snapshot-trails-a-commit.md) by asking every leader of the branch beside each first read.
A model that studied the code's scaling measured 99 ms of processor time for one transaction on 4,096 shards, against 6 without the round. On 24 nodes it took 141 packets against 21. Each transaction also waited for the slowest leader.
The night has 100 such transactions a second on `main`, and none of them looks at its snapshot's stamp.

Without trust in clocks, somebody has to talk: the reader to all who may have committed, or each writer to somebody whom the reader asks. So the choice is who pays.

## Options

Only the first two were built.

| Option | Gains | Why, or why not |
| --- | --- | --- |
| Ask only for a stamp that the API might show: not in `run` or Bolt | The night | Built first. But `with` blocks and lone queries have a stamp that can be looked at after the end, so they all still paid |
| **Ask when the program looks** | Every transaction that does not look | Chosen, and then [kept for `run` and Bolt alone](#narrowed-again). After a reader's end the node has nothing left, so the last reply hands the read set to the client, which resumes it for the look |
| Keep ended readers on the node | The same, without a new field | The look would work only for a while, and only on that node. Every reader would hold memory for a look that few make |
| Share rounds through one node and its relays | A cap on the whole cluster's cost | A lone reader pays as much as before, and waits longer. One stalled leader still holds up all |
| Ask each node for its highest stamp, without proofs | A cost that does not grow with the shards | It still grows with the nodes. To do without a stalled one, followers must tell what they have logged and not applied, and under which membership |
| Witnesses: each leader tells two of three nodes before it acknowledges, and a reader asks two | Three calls for any look | See below |

**Witnesses** are the only option that makes the look itself cheap, and I went back to them three times. Each time the same case stopped me. A leader that is cut off from the witnesses must still commit, and a reader on the other side cannot tell that from a quiet shard.
So the witnesses need a lease from every shard, and the leader must wait it out. That rests a promise on the clocks' rates which now rests on no clock, and stops `main`'s commits for seconds when two nodes fail. A new leader must assume that a lease is running, and a change of witnesses needs an epoch.
The night would also pay six packets for each of its 4,000 commits a second on `main`, for stamps that it never looks at. If programs turn out to look often on large clusters, this is the design to build, switched on by that demand.

**A wrong guess.** I thought that a look after the end could always be answered, with the stamp just below the next change of what was read. But that change may itself be stamped below an earlier commit of another shard, and afterwards nothing tells whether it was. So the look raises `Conflict`.

## Narrowed again

That `Conflict`, and a writer's lost snapshot, [broke programs of 0.4.1](../bugs/clients/stamp-lost-after-the-end.md) on healthy clusters. So whatever can be looked at after the end is confirmed before it again. These were weighed and not built:

| Option | Why not |
| --- | --- |
| After the end, give the highest stamp at which the reads hold | It never fails, but it is the trailing stamp again, and a wrong answer |
| Let a writer have the stamp below its commit if no leader has a later one | It passes a program's tests on a quiet cluster and fails on a busy one |
| Stop asking once a client has made many transactions without a look | A program that looks rarely would fail, and at random |

The measurements below are of the first form. Its rows for `run` stand. On more than 16 shards, a `with` block and a lone query now make the round of the last row.

## Measured

One Python client ran one transaction at a time on `main`, with 2,000 entities, for 4 s each and in two turns. All nodes shared eight cores of a badly overloaded machine, and were half warm.
So trust the packets, which are TCP segments of the whole cluster less those of an idle one, and only large differences in time. The last row is the same build with the round beside the first read, as in 0.4.1.
Cells are median ms / processor ms / packets, for the first turn; the second.

| | 3 nodes, 16 shards | 3 nodes, 1,024 shards | 24 nodes, 96 shards |
| --- | --- | --- | --- |
| Read and write, in `run` | 19/11/19; 12/5/17 | 11/10/16; 9/9/21 | 59/25/45; 13/14/24 |
| Read, in `run` | 5/3/10; 3/1/9 | 5/5/11; 6/7/12 | 26/15/25; 4/4/13 |
| Read, in a `with` block | 30/25/64; 22/12/65 | 5/4/10; 5/4/12 | 23/8/24; 5/5/14 |
| A lone query by id | 23/18/63; 21/13/63 | 8/7/10; 10/10/11 | 13/9/16; 6/6/12 |
| Read and `snapshot`, in `run` | 13/6/40; 7/3/39 | 46/67/45; 70/80/52 | 67/67/189; 16/49/126 |
| Read and write, with the round | 13/8/39; 14/6/42 | 26/50/46; 69/62/48 | 68/65/199; 16/45/129 |

The aim was 30 packets on 24 nodes, and a median on 1,024 shards within 10% of that on 16. Transactions that do not look meet the first, except the writers' first turn, when the machine let only 13 run a second.
Their packets do not grow with the shards, but the times are too noisy to judge 10%. **A look misses both aims.**
On 16 shards a `with` block and a lone query are the dearest of all, because they still pass the barrier that spares them conflicts. A stalled node also still delays those.

## What it costs

- A look still calls every shard, and fails while one has no majority. It no longer logs an entry on each, as `snapshot` did.
- A lone query and a transaction outside `run` call every shard, so their cost still grows with the shards.
- After the end of `run`, a writer's snapshot has no stamp, since its own commit changes what it read. A branch of one shard is not affected.
- A writer's commit is no longer stamped above all earlier commits of shards that it did not touch. That was never promised.
- Clients of 0.4.1 keep the round, as do all until `upgrade finish`.
