# One pacer for a node's background work

> This replaces the fixed shares of [background-work](background-work.md).

## The problem

Six mechanisms each held one job to a fixed share, by six different counts: commits applied, records written, log records appended, and so on. None saw a neighbour. In the night most nodes have almost no commits,
so [a mark ran flat out on them](../measurements/mark-beside-the-night.md), and took the cores of the leaders on the same machines. Sync, backup and staged commits were not paced at all.

## The choice

One share of cores for each node, which grows while it is used and halves on strain, like a congestion window. [Load and memory](../../docs/design/load.md#background-work) has the rules.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How a quiet node sees a busy neighbour | Its own work's elapsed time against its processor time. If the cores are short, that work waits too | The kernel's pressure figures, which count cores that the node is not pinned to. Messages between a machine's nodes, which would miss other tenants |
| When there is no limit | When the node has served no client for a second | Always going by strain. A restore on an idle cluster would hold itself back |
| Who counts as a client | A call that carries a client's urgency, or a user's commit that the node applies | Calls alone, my first version. A node that only follows forks then ran repairs flat out |
| Work on other nodes | Charged by its records, before the call. A slow answer counts as strain | Pacing at the shard, which is exact, but would put a wait into the paths of clients' reads and commits |
| Turns | A piece keeps its place while its rest runs, and its result goes on at once | Waiting until the debt is paid. A thread's job can then put off a fiber's without end |
| The bound on a job's time | A floor of 0.15 cores, and no rest over 0.5 s or eight times the job's own | A floor that rises for every job, which a long sweep or compaction would always reach. Only the mark's rises |

It measures only while there is work to pace, so it adds no wake-up to an idle node.

In `PacerTest`, four nodes with eight greedy jobs each share four simulated cores with a fifth. Without clients they take all four, and the fifth's lane lags over 10 ms. With clients they take over two, and its p99 is under 6 ms.

## A quarter of `main` is swept

`noisy-night.json` on 9 nodes with 7 cores, `--set graph.garbage_share=0.25 --disturb none,sweep`. Each row is one run, on a machine whose other cores were overloaded. Other changes went in between the rows.

| Sweeps | The p99s before the sweep, ms | During it | Longest gap, ms | Sweep, s |
| --- | --- | --- | --- | --- |
| Two requests under way | 32, 18, 47 | 170, 105, 299 | 421 | 21 |
| Paced, at 20 µs a write | 38, 20, 51 | 99, 49, 163 | 201 | 32 |
| Paced, at 35 µs | 27, 17, 40 | 99, 57, 216 | 314 | 37 |
| And not on the nodes that serve many clients | 655, 28, 659, with a stall of the disk | 69, 38, 101 | 349 | 31 |

**The gap holds, and the p99s miss 50 ms.** The sweep costs about 50 core-seconds, or 1.1 ms an entity, and my first charges were half of that.
In the third run most seconds of the sweep had an edit p99 of 50 to 110 ms. Two had 389 and 664, about ten seconds into it. The compilers took 206 µs a commit in that period against 79 before it, and no pacer reaches them.
A run with the JVM's logs had four seconds with a p99 of about 1 s. They began in a second with a collection pause of 86 ms, and brought 530 deoptimizations. I suspect that the sweep's memory lengthened a leader's pause, and a cold follower took over. So sweeps now avoid such nodes.

## Erasing

I first left it to the pacer, and 3,000 forks that were erased beside the same load gave p99s of 65, 37 and 103 ms over 50 s, against 29, 20 and 44 before. An erasure returns at once, and costs later reads on other nodes, so the coordinator's pacer probably saw nothing.
It now also pauses beside clients, for at most 200 branches a second. One such run gave 49, 28 and 91 ms, against 28, 18 and 42, and a longest gap of 285 ms. So erasing misses 50 ms too, and I have not traced why.

## The first second of a mark

In a tenth of the whole test the calm p99s were about 30, 25 and 50 ms, and each pass began with one or two seconds of 300 to 1,200. In that second the mean machine went from 0.55 to 1.5 cores of user time, and the busiest to 2.2, beside about 1 in the kernel.
A node's scan is only 0.1 to 0.6 core-seconds, but all five nodes of a machine begin together. Each pacer grows to 0.46 cores in half a second, and sees no strain until the machine is full.
On one machine, sampled five times a second, the compilers took as much again, for the code that the scans had woken. Leaders then found themselves slow, and handed over.

| Option | Verdict |
| --- | --- |
| Let every share grow more slowly | It would slow large commits, merges and repairs, which do not start on all nodes at once |
| Run paced work under `SCHED_IDLE` | On a full machine such a thread could hold up a safepoint for seconds |
| Have the pacer read the machine's idle time | The better signal, and not built: it needs readings every 50 ms, which count cores that the node may not use |
| **A ramp for the scans alone** (`ScanRamp`) | Chosen. Beside clients, a lane's scans begin at 0.06 cores, which doubles every 3 s. Half a core-second then takes 4.5 s, which the phase took anyway, since it waits for the workers |

## It was not what slowed the sweep on 1,000 nodes

That was [commits that never met all their leaders](../bugs/collection/wide-commit-never-meets-all-leaders.md). The pacer does stay at its floor there, since a call to hundreds of shards always counts as slow, which by its prices costs each deletion about 20 s, side by side.
I left that: the tail of that night [was worst while background work ran](../measurements/tail-at-full-size.md).

## What is not under it

- The scrubber keeps its five-hundredth of the time, which is far below the floor.
- RocksDB's own compactions have a fixed rate, which applies while the node has clients.
- A large merge's copy into a frozen target, since slowing that would only prolong the freeze.
