# How a hot fork gets its lanes in one plan

## The problem

On 1,000 nodes [the two hottest forks took a minute and twelve steps to be divided](../measurements/first-minute-at-full-size.md), with 856,000 refusals. A full lane reports only what it serves, a step halved or copied one shard, and each step waited for new figures.
A moved shard also lay between two copysets for 44 s, where a cut took two of its replicas: its last copy counted as a change that can wait.

## The design

| Part | What it does |
| --- | --- |
| `OfferedLoad`, `Begin.held_back` | A lane counts transactions by branch as they arrive, and the Java client adds what its backlog holds or sheds. The rate is the median of four slices of 250 ms, so a stall's burst is no load, and the controller need not wait for a second round |
| `HotFork` | Sizes the parts for half a lane, cuts at the quantiles of the fork's commits, and picks a copyset for each part by lanes, hosts and the commits that a host leads |
| `Change.parts` | One change makes all cuts. The update that lists the children begins their moves, and the update that ends a move begins the next. Any move of a leader's replica to another copyset goes on in this way |
| `Balancer.leaveCrowdedMachine` | Parts a machine's busy lanes after an election or a division |

## What was tried

`HotForksTest` has 60 nodes on 12 machines whose network cards are 60% full, and fails if the edit p99 from second 15 on reaches 100 ms. Each row adds to the one above.

| Variant | Seeds that passed | Settled edit p99, ms |
| --- | --- | --- |
| Offered load, and splits as a tree with a change for each | 1 of 4 | 77, 702, 842, 5,185 |
| Followers lead the parts meanwhile; a full lane's throughput counts as 60%; hosts ranked by their commits; crowded machines parted | 3 of 5 | 48, 184, 81, 77, 122 |
| **All cuts in one change**; a fork that only moves keeps its leader; no `SlowLeader` or parting during a division | 4 of 4 | 23, 25, 57, 30 |

The changes within a row were not measured apart.

**Wrong guess: a tree of splits is fastest.** After the first cut the fork has commits on two shards, and a split stops all commits until the open prepares are decided. Behind a full card one such split took 8 s. Made back to back, four cuts take 0.3 s.

**Wrong guess: a lane's time is proportional to its load.** A simulated lane is 85% busy at 390 commits a second, and still serves 750, in large batches and with a long queue. By that capacity the hottest fork seemed to fit one lane, or two.

**Not done: swapping all three replicas in one joint change.** `Voters` names one pair, and the searches of the consensus cover only that. Chained steps close most of the window without touching it.

## On real processes

18 nodes shared one busy machine, with cold JVMs and a fork offered 8,300 commits a second. In one run the four cuts were made 0.5 s after the plan, the three parts had their new leaders after 2.5 s, and all nine replicas had moved after 4.7 s.
That plan saw only half of the load, and a part was divided again 12 s later. In a second run it saw 15,400 of about 16,600 transactions a second, and made four parts.
Both plans came 4 to 5 s after the load began, since the cold lanes hardly committed before. The second run refused work for 15 s, while the new leaders compiled. So these runs show the steps, and no gain. There was no run of the former code beside them.

## A crowded machine

In the one seed of 32 on which `ContainmentTest.aMachineWithPackedLeadersFreezes` failed, the stand-in's machine led two busy lanes and its card was 60% full. One walk over `main` then delayed two strong transactions by 80 ms.
Neither follower was better for the stand-in's own shard, but the other lane could go. With that rule the seed's strong p99 fell from 77 to 31 ms.

## Under faults

A model that did not write it tested it. The campaign never draws a load that begins a division, so `Divider` now begins them in a campaign of its own.

On 12 real nodes, with `split_load` at 100, five divisions were struck just after their first cut: by a kill of the leader, one of the leader and the controller beside a backup, a pause of 8 s, a retirement beside a sync, and a kill with the fork's deletion.
All ended by themselves, and `check` then found nothing. The benchmark's checks passed wherever the fork stayed.

The retirement moved nothing for the 40 s that it was given under load, and ended within 20 s on the idle cluster. By the code, a shard with all its replicas waits for a machine that is not short of cores, and here all nodes shared one that was.
Once, a fork that was offered about 2,300 transactions a second was reported with 5,300, while the generator was starved and the nodes refused work.

## What stays

- In `HotForksTest` the first 15 s have an edit p99 of 2 to 5 s, and one seed of four refused 1% of them. The former code had 1.7 s and no refusals on its one measured seed. Five new leaders at once dial all nodes through cards that are nearly full.
- The number of parts follows from half a lane each. What more parts cost a fork's strong transactions was not measured.
- The Python client does not report what it holds back, and a fork of over 128 MiB is still divided step by step.
