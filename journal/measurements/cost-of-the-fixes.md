# What the bug fixes cost

A model timed the fixes that followed 880b21b on a short night, and tuned nothing.

- **Without faults, no cost shows.** Commits for each core-second were 1.04 times those of 880b21b, in the medians, which is within the spread. Latencies were alike.
- **A killed node is felt for longer.** The slowest weak edit took 1.1 to 1.4 s, where it took 0.2 s, and the slowest weak read about as long. The longest gap in a
  branch's commits went from 0.17–0.19 s to 0.33–0.50 s. No operation was refused, and each p99 with a limit stayed below 50 ms. The likely cause is that
  [a new leader waits for its predecessor's ceiling](../bugs/transactions/stamps-ahead-of-the-clock.md); that fix was not timed by itself.
- **Those runs also took more processor time.** Commits for each core-second were 0.81 times those of 880b21b, and lower in all three pairs. The ranges overlap.
- **One run failed its checks**, on 0be6ef5 with seed 7201 and a killed node. Two weak traversals, made through `runAsync`, ended in `Expired`: "'r49990' has been collected since this
  transaction began". That error came with [the fix for sweeps](../bugs/collection/sweep-harms-open-transactions.md). It was a `Conflict`, which `run` repeats, until 0adbeec. The other 23 passed.
  [`run` now repeats such a read](../bugs/clients/run-does-not-repeat-outrun-read.md), and one more run with that seed, on d9749707, passed its checks.

## Method

A virtual machine with 32 cores of an AMD EPYC and 125 GiB ran nothing else, though its host had other tenants. The two commits ran in turn, the older first, with the same seed for each pair.
Each run started both commands, 3 s apart, so the two clusters had their own cores and shared the disk.

```sh
night() {
  ./branchgraph bench workloads/night.json --json --set seed=$SEED --set graph.entities=50000 --set graph.content_bytes=1000 \
      --set branches.count=300 --set commits_per_second=10000 --set warmup_seconds=25 --set seconds=20 "$@"
}
night --nodes 3 --server-cores 0-11 --client-cores 12-15 &
sleep 3
night --nodes 5 --server-cores 16-27 --client-cores 28-31 --set kill_node_at_second=8
wait
```

The load is fixed and the warm-up is short, so the costs include compiling and cannot be compared with those in [Performance](../../docs/reference/performance.md). The highest rate was not measured.
Every run committed 9,966 to 10,039 times a second, with no refusal or unknown outcome.

In the tables, latencies are in ms for weak edits, weak reads and strong transactions. *Gap* is `longest_commit_gap_ms`. It counts for a whole branch, so it can be shorter than the slowest commit.
*Wait* is the processor time that the host withheld from the machine during both commands.

## The fixes alone: 880b21b and 0be6ef5

Three nodes, without faults:

| Seed | Commit | Commits a core-second | Median | p99 | Slowest | Gap, ms | Wait, s | Checks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7201 | 880b21b | 2,674 | 6.5, 1.6, 9.3 | 20, 11, 27 | 72, 35, 76 | 50 | 6.9 | Passed |
| | 0be6ef5 | 2,304 | 6.8, 1.7, 9.7 | 15, 6, 20 | 97, 35, 110 | 110 | 9.7 | Passed |
| 7202 | 880b21b | 2,549 | 6.4, 1.6, 9.2 | 15, 7, 21 | 112, 36, 60 | 107 | 1.4 | Passed |
| | 0be6ef5 | 2,778 | 6.6, 1.6, 9.6 | 14, 5, 19 | 43, 30, 32 | 43 | 0.6 | Passed |
| 7203 | 880b21b | 2,757 | 6.7, 1.6, 9.6 | 15, 6, 20 | 47, 32, 52 | 47 | 0.5 | Passed |
| | 0be6ef5 | 2,856 | 6.4, 1.6, 9.2 | 14, 5, 20 | 38, 26, 45 | 43 | 0.3 | Passed |

Five nodes, of which the busiest is killed:

| Seed | Commit | Commits a core-second | Median | p99 | Slowest | Gap, ms | Fork's p99 | Checks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7201 | 880b21b | 1,658 | 6.7, 1.8, 9.9 | 24, 11, 34 | 176, 112, 167 | 171 | 68 | Passed |
| | 0be6ef5 | 1,340 | 7.5, 1.9, 11 | 24, 9, 38 | 1,098, 1,090, 449 | 325 | 786 | **Failed** |
| 7202 | 880b21b | 1,474 | 7.2, 1.8, 11 | 21, 10, 35 | 200, 123, 162 | 167 | 83 | Passed |
| | 0be6ef5 | 1,299 | 7.6, 2.0, 11 | 28, 12, 46 | 1,196, 1,188, 1,098 | 336 | 971 | Passed |
| 7203 | 880b21b | 1,778 | 6.8, 1.7, 10 | 18, 7, 28 | 200, 142, 120 | 190 | 46 | Passed |
| | 0be6ef5 | 1,735 | 6.8, 1.7, 9.9 | 22, 7, 30 | 1,442, 1,384, 1,229 | 504 | 1,163 | Passed |

## With the speed work before them: 0d5f13b and 152d798

These ran first, on another machine of the same kind. 152d798 has all of 880b21b's speed work, and lacks the last seven commits of 0be6ef5.
The host was busy during half of the runs, so the ratios of the medians, 0.80 and 0.77, say little. In the one quiet pair, with seed 7102, they are 1.07 and 1.00.
The longer median latency is already there in 880b21b.

Three nodes, without faults:

| Seed | Commit | Commits a core-second | Median | p99 | Slowest | Gap, ms | Wait, s | Checks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | 0d5f13b | 2,478 | 6.3, 1.4, 7.8 | 20, 10, 26 | 49, 28, 62 | 48 | 80 | Passed |
| | 152d798 | 2,319 | 7.0, 1.7, 10 | 17, 8, 24 | 76, 28, 90 | 71 | 7.5 | Passed |
| 7102 | 0d5f13b | 2,910 | 4.9, 1.1, 5.9 | 13, 6, 15 | 30, 19, 32 | 32 | 0.9 | Passed |
| | 152d798 | 3,121 | 6.5, 1.6, 9.3 | 14, 6, 19 | 26, 20, 34 | 26 | 0.5 | Passed |
| 7103 | 0d5f13b | 2,901 | 4.9, 1.1, 5.9 | 12, 5, 15 | 33, 30, 25 | 33 | 0.7 | Passed |
| | 152d798 | 2,025 | 7.2, 1.8, 10 | 18, 7, 27 | 69, 37, 59 | 63 | 32 | Passed |

Five nodes, of which the busiest is killed:

| Seed | Commit | Commits a core-second | Median | p99 | Slowest | Gap, ms | Fork's p99 | Checks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | 0d5f13b | 1,420 | 6.6, 1.5, 8.5 | 49, 21, 66 | 297, 194, 270 | 284 | 116 | Passed |
| | 152d798 | 1,427 | 7.3, 1.8, 11 | 22, 9, 30 | 1,556, 1,499, 1,384 | 313 | 1,155 | Passed |
| 7102 | 0d5f13b | 1,883 | 5.2, 1.2, 6.2 | 14, 6, 17 | 135, 103, 56 | 44 | 47 | Passed |
| | 152d798 | 1,889 | 6.8, 1.7, 9.9 | 18, 7, 29 | 958, 938, 399 | 280 | 774 | Passed |
| 7103 | 0d5f13b | 1,865 | 5.3, 1.2, 6.4 | 54, 17, 66 | 463, 319, 381 | 407 | 57 | Passed |
| | 152d798 | 1,055 | 10, 2.7, 16 | 81, 38, 173 | 1,106, 1,073, 1,892 | 361 | 815 | Passed |

## Release 0.3.1 against 0.2.0: 0d5f13b and ba526fa1

By the same method. In the medians, commits for each core-second were 0.98 times those of 0d5f13b without faults, and 0.93 times with a killed node. The ranges overlap.
The median weak edit took 7.2 ms where it took 5.6. With a killed node the slowest took 0.8 to 1.6 s, where it took 0.3 to 0.6. All twelve runs passed their checks.

| Nodes | Seed | Commit | Commits a core-second | Median | p99 | Slowest | Gap, ms | Wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 7401 | 0d5f13b | 1,938 | 6.0, 1.4, 7.3 | 35, 15, 44 | 114, 86, 103 | 106 | 48 |
| | | ba526fa1 | 2,205 | 7.6, 1.8, 11 | 21, 8, 28 | 50, 33, 55 | 49 | 33 |
| | 7402 | 0d5f13b | 2,236 | 5.6, 1.3, 6.7 | 19, 7, 23 | 56, 33, 70 | 56 | 21 |
| | | ba526fa1 | 2,195 | 7.2, 1.7, 10 | 20, 9, 27 | 76, 51, 89 | 62 | 17 |
| | 7403 | 0d5f13b | 2,558 | 5.3, 1.2, 6.4 | 15, 7, 21 | 41, 31, 41 | 41 | 14 |
| | | ba526fa1 | 2,078 | 7.2, 1.7, 10 | 18, 8, 26 | 76, 34, 59 | 59 | 15 |
| 5, one killed | 7401 | 0d5f13b | 1,095 | 8.8, 1.9, 12 | 100, 44, 161 | 289, 177, 420 | 251 | 48 |
| | | ba526fa1 | 1,206 | 8.7, 2.2, 13 | 60, 24, 96 | 754, 639, 414 | 380 | 33 |
| | 7402 | 0d5f13b | 1,297 | 6.6, 1.5, 8.3 | 49, 18, 66 | 254, 191, 235 | 224 | 21 |
| | | ba526fa1 | 1,215 | 8.3, 2.1, 12 | 41, 18, 56 | 1,409, 1,425, 1,180 | 276 | 17 |
| | 7403 | 0d5f13b | 1,517 | 5.5, 1.3, 6.8 | 48, 16, 82 | 553, 518, 510 | 470 | 14 |
| | | ba526fa1 | 1,155 | 8.2, 2.0, 12 | 36, 15, 57 | 1,589, 1,540, 1,409 | 352 | 15 |

## The fixes after 0.4.0: aeae0a4d and cbc72591

By the same method. No cost shows. In the medians, commits for each core-second were 0.96 times those of aeae0a4d without faults, and 0.99 times with a killed node, both within the spread.
All twelve runs passed their checks, with no error.

| Nodes | Seed | Commit | Commits a core-second | Median | p99 | Slowest | Gap, ms | Wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 9101 | aeae0a4d | 2,669 | 9.2, 4.6, 12 | 24, 16, 31 | 50, 46, 59 | 59 | 22 |
| 3 | 9101 | cbc72591 | 2,979 | 8.9, 4.4, 12 | 18, 12, 23 | 34, 26, 31 | 34 | 1.3 |
| 3 | 9102 | aeae0a4d | 3,140 | 8.6, 4.4, 12 | 17, 11, 22 | 32, 23, 55 | 36 | 0.9 |
| 3 | 9102 | cbc72591 | 3,354 | 8.6, 4.4, 12 | 17, 11, 21 | 31, 20, 33 | 31 | 0.4 |
| 3 | 9103 | aeae0a4d | 3,818 | 8.4, 4.2, 11 | 17, 11, 21 | 27, 29, 30 | 27 | 0.5 |
| 3 | 9103 | cbc72591 | 3,013 | 8.7, 4.4, 12 | 18, 11, 22 | 46, 35, 38 | 45 | 2.5 |
| 5, one killed | 9101 | aeae0a4d | 1,698 | 9.7, 4.6, 13 | 38, 18, 62 | 520, 291, 528 | 264 | 22 |
| 5, one killed | 9101 | cbc72591 | 1,966 | 9.2, 4.6, 12 | 41, 17, 49 | 602, 274, 647 | 526 | 1.3 |
| 5, one killed | 9102 | aeae0a4d | 2,027 | 9.0, 4.4, 12 | 34, 14, 42 | 959, 303, 549 | 245 | 0.9 |
| 5, one killed | 9102 | cbc72591 | 2,317 | 9.0, 4.3, 12 | 22, 13, 29 | 344, 277, 332 | 322 | 0.4 |
| 5, one killed | 9103 | aeae0a4d | 2,142 | 9.0, 4.4, 12 | 35, 15, 49 | 557, 320, 569 | 528 | 0.5 |
| 5, one killed | 9103 | cbc72591 | 2,001 | 9.1, 4.2, 12 | 25, 13, 34 | 373, 220, 342 | 315 | 2.5 |

## Strong transactions that ask every leader: aeae0a4d and f579ccee

```sh
./branchgraph bench workloads/main-only.json --json --set seed=$SEED --set graph.entities=50000 --set graph.content_bytes=1000 \
    --set commits_per_second=5000 --set warmup_seconds=25 --set seconds=20 --nodes 9 --server-cores 0-27 --client-cores 28-31
```

The two ran in turn on an idle machine of the same kind. Commits for each core-second were 0.93 times those of aeae0a4d in the medians, within the spread, and strong latencies were alike.
All six runs passed their checks. The questions grow with the number of shards, and hundreds were not tried.

| Seed | Commit | Commits a core-second | Median | p99 | Slowest | Wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| 9201 | aeae0a4d | 646 | 8.7, 4.3, 17 | 27, 18, 72 | 80, 66, 121 | 40 |
| | f579ccee | 703 | 8.6, 4.2, 18 | 22, 15, 55 | 70, 35, 133 | 6.1 |
| 9202 | aeae0a4d | 810 | 8.3, 4.0, 16 | 19, 14, 43 | 56, 31, 69 | 6.1 |
| | f579ccee | 756 | 8.3, 4.4, 14 | 18, 14, 36 | 44, 34, 65 | 3.1 |
| 9203 | aeae0a4d | 825 | 7.6, 3.7, 15 | 18, 13, 40 | 58, 26, 128 | 1.5 |
| | f579ccee | 868 | 8.0, 3.9, 16 | 19, 14, 42 | 50, 26, 87 | 1.6 |
