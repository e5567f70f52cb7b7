# The benchmark under disturbances, and with scenarios that wait

## The problem

The benchmark could kill one node and nothing else, and it reported one set of figures for a whole run. Yet the night's tail comes from
stalls, slow disks and background work ([night-across-machines](../measurements/night-across-machines.md)). It also offered its load
whatever became of earlier calls, while a real scenario waits for each answer and has 15 ms for an edit and a read. So neither a faster
takeover nor a shorter median could be judged by it. [The manual](../../docs/reference/benchmark.md#disturbances) says what it does now.

## Periods on one warm cluster

A run for each disturbance would pay 50 s of warm-up each time, and compare clusters whose compilers were at different points. So the
periods follow each other, and their figures are sums of the timeline's seconds. The price is that a period inherits the placement that
the one before left, and that after `restart` one node is cold. Put `none` first, and `kill` last.

The strengths are constants and not options, so that two results with one name mean the same.

## A slow disk

It must delay the threads that wait for the disk, and no others. It must also work on a release that knows nothing of it. Only the last
way was built; the others were rejected by reasoning.

| Way | Why not |
| --- | --- |
| A switch in the node | An older release lacks it, and the product would carry it. |
| Pausing the process, or delays injected by `strace` | Both slow the processor. A tracer that attaches later stops every system call of every thread that it follows. |
| A limit of operations in a control group | It needs root. All local nodes share one file system, whose journal can wait for the slowed node's writes, and then every node has a slow disk. |
| A loop device or FUSE for each node | It needs root, and makes the undisturbed periods dearer. |
| A Java agent around `FileChannel.force` | It misses RocksDB's syncs. |
| **A preloaded library that sleeps in `fsync` and `fdatasync`** | Chosen. While the disk is fast, it costs one load from mapped memory. |

It needs a C compiler, and one start of the nodes before the load. It slows no read, and it would miss a log that used `O_DSYNC` or
`io_uring`. That is why the result has `syncs_delayed`: if that is 0, the period measured nothing.

## Lost packets

The torture's `Firewall` moved into `testing/bench` and got a second kind of rule. Its cuts tell nodes apart by their own addresses, but
a local cluster with TLS has only one. So the loss goes by ports: those on which the node listens, and the pairs of ports of the
connections that it has opened, from `/proc`. A single port would not do for those, since Linux gives the same one to connections with
different targets. `netem` would need a queue for each node on the loopback device, and not every kernel has it.

## Signals and restarts

`LocalNode.pause` started a shell for each signal, which is too slow and too uneven for a limp of 10 ms. It now calls `kill` directly.

`LocalNode.start` uses the class path of whoever calls it. The benchmark would thus have upgraded an older node by restarting it.
It now reads the node's command, environment and cores from `/proc` before the kill, and starts that.

## The sweep

With a short retention, the garbage goes during the warm-up, where nothing is measured. The first try left the cluster at 24 hours and
shortened the retention of `main` for the period, which the cluster refuses: a branch's cannot be below the cluster's. Shortening the
cluster's would cost a running cluster its history. So the long retention that already protects the load now lasts until the period.

## The probe

A second over the limit is excused only by a stall that work outside the cluster met too: a late wake-up, or a slow sync. The probe runs
in the generator's process, so it also sees that process's own pauses, which are no fault of the cluster either. It does not see a
stall that hits only the nodes' cores. Stolen time is reported for that, but excuses nothing, since it is a sum and not one stall. The
sync shares the nodes' disk, so a store that floods that disk would excuse itself: read `sync_ms` beside `unexplained_seconds`.

## Scenarios that wait

Operations are due at even intervals, and not at random: with random arrivals, a caller that is nearly always busy queues behind
itself, and the result would measure that. A late caller may catch up, as a program with a night's work to do would. So the share of
scenarios that keep their pace is a verdict on the mean latency, and it falls from 1 to 0 over a narrow range. Use the medians to see
progress within that range or outside it.

For Python there were two designs. A generator of its own would repeat the draws, the basin's arithmetic and the accounts, and the
checks would have to trust the copy. Instead the Java generator draws each operation and hands it to a Python process through a
pipe. `Caller` is the seam, and every check runs unchanged. The price is a round trip through the pipe in each latency.

## What was run

Only small runs, of 100 commits a second on up to three nodes, on a machine so loaded that all of them shared about one core. They show that the
parts work, and their timings mean nothing. **There are no figures yet for `noisy-night.json` or `paced-night.json` at full size.**

- On three nodes of 0.4.1, `none`, `stalls`, `limp`, `slow-disk`, `packet-loss`, `overload`, `freeze` and `kill` ran, and the checks passed.
  In an earlier run, restarted nodes still had that release's class path.
- On one node of this build, `sweep` took all of the garbage, which was a quarter of `main`, within its period.
- Four callers in Python passed the checks.
- `BenchTest` runs `limp`, `restart` and `kill` on this build. Its first run failed, since the forks after the mix were timed while two nodes of three were
  still starting. The benchmark now waits for the cluster's recovery first.
- `power-cut` and `cold-start` struck in the earlier run on 0.4.1, but it ended without figures, for the second reason below.

These runs found two old faults of the benchmark itself.

1. A gap in a branch's commits was counted only by the commit that ended it. A period in which everything was refused thus had a gap of 0.
   Now a refusal counts the gap so far (`PeriodTest.aBranchThatOnlyRefusesStandsStill`).
2. After a cold start, the starved nodes took three minutes to serve. The loop of passes gave up, its failure was thrown by two calls of
   `close`, and the run ended with "Self-suppression not permitted" and no figures. It is now thrown once, so that it becomes a failed check. That has no test,
   since it takes three minutes to stage.

On such a machine the status that names the busiest node took seconds, so the faults struck late. `struck_late_ms` shows that.
