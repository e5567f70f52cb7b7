# The baseline

> These figures are from before release 0.1.0. [docs/performance.md](../../docs/reference/performance.md) has today's.

Commit `f55004b4cb5fa13ee953c073ef7840962f7f769d` is the first on which `workloads/night.json` ran unchanged
and passed its checks, on 3 and on 9 nodes, with collection and sync on. It already holds the first few speed
changes (the leader's row cache among them), because until then the benchmark itself failed on its second
generation of forks. Gains measured against it are therefore understated.

## Figures

One run each, on a 32-core Intel Xeon VM with one disk: nodes on 12 cores (the idle partner's too), generator on 4.
**The other 16 cores were overloaded with builds and tests** (load average 70 to 90), and share the disk and
the memory bus. PostgreSQL ran an hour earlier while the machine was quiet. So this table is a record of the
starting point, and no fair comparison.

```sh
./branchgraph bench workloads/night.json --nodes N --server-cores 16-27 --client-cores 28-31
```

| | 3 nodes | 9 nodes | PostgreSQL 18.6, 128 clients |
| --- | --- | --- | --- |
| Commits/s within the limits | 4,354 | 492 | 15,559 |
| Reads/s | 4,235 | 483 | 15,242 |
| Commits per core-second | 571 | 72 | 1,629 |
| Weak edit p50 / p99, ms | 4.7 / 28.5 | 4.6 / 20.2 | 6.8 / 23.6 |
| Weak read p50 / p99, ms | 1.8 / 14.2 | 2.1 / 11.6 | 0.3 / 2.2 |
| Strong p50 / p99, ms | 9.1 / 39.4 | 9.0 / 30.6 | 7.3 / 24.8 |
| Fork under load p99, ms | 50 | 51 | |
| 3,000 forks, s | 0.13 | 0.35 | 4.0, one by one |
| Loading, s | 22.9 | 28.5 | 3.8 |
| Disk bytes per commit | 10,332 | 34,444 | |
| Largest node, GB resident | 3.9 | 4.1 | |
| Collection, links/s | 231,000 | 934,000 | none |
| Sync, records/s | 35,000 | 12,000 | none |

PostgreSQL ran the edits and reads alone, with quorum commit on three replicas. With 16 clients it made 9,136
commits/s (1,603 per core-second); with 256, 14,905 (1,514), with a p99 of 57 ms.

## What the first runs showed

- `mix.json`, on the first commit that served at all (`ce05a80`, 10 s measured), reached 9,032 commits/s and 1,168
  per core-second. The strong transactions' p99 was the limit that bound.
- That run reported 106 KB written per commit. Each log sync dirtied a 256 KiB page-cache folio; it was
  mended before the baseline.
- On 9 nodes the cluster used 6.8 cores for 492 commits/s, while 70 collection passes ran in 45 s. Passes
  back to back take what they are given, so at low rates the figure per core-second mostly measures them.
