# What the fixes of 0.4.0 cost the night

The fixes added work to every read and commit: counting records for each step of a lane, rationing pages, noting timelines. The question was whether that shows. It does not.

A virtual machine with 32 cores of an AMD EPYC ran nothing else. The two commits ran in turn, the older first, with one seed for each pair.

```sh
./branchgraph bench workloads/real-night.json --nodes 18 --server-cores 0-27 --client-cores 28-31 --set seed=$SEED \
    --set commits_per_second=6156 --set branches.count=90 --set separate_clients=90 --set graph.entities=360000 --set warmup_seconds=55 --set seconds=30
```

| Seeds 9101, 9102, 9103 | b0c1b77c | ef35769b |
| --- | --- | --- |
| µs of the nodes' time for a commit | 831, 745, 750 | 741, 744, 732 |
| Weak edit, p99 in ms | 26.0, 23.8, 24.1 | 20.6, 19.1, 19.3 |
| Strong transaction, p99 | 36.4, 32.8, 32.4 | 30.0, 27.9, 27.6 |
| Walk upstream, median | 51, 43, 43 | 46, 46, 49 |
| Walk upstream, p99 | 457, 614, 524 | 532, 762, 455 |

All six passed their checks and met their limits, with nothing refused. In the first run the host withheld ten times as much processor time as in most others, so its 831 says little.
The lower p99s were not traced to a change. The warm-up is a third of the usual and the graph half, so these costs include compiling and cannot be compared with those in [Performance](../../docs/reference/performance.md).
The rationing of small reads, f035431c, came later and is not in them.
