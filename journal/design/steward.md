# Moving and splitting shards

> Partly replaced. [packing.md](packing.md) has replaced the balancing by one weight, [vouching.md](vouching.md#replacing-a-member) the order of a move's steps, and [branch-ids.md](branch-ids.md) the way in which ids are given up.

## The problem

Replicas must move, split and be rebuilt while any node, the planner's included, may die or be
deposed halfway, and while nodes act on old copies of the catalog.

## Who does the steps

The steward only writes a row for the change. The shard's leader reads it and does the steps, so
copies run in parallel, and a new steward has nothing to recover.

The first sketch had one row, "add m, remove r", which the leader deleted if the add failed. On paper
a deposed leader can delete it while its successor, whose add succeeded, removes r; the catalog then
has m destroyed, and the group is one failure from losing its majority. Now the catalog records the
add before anything is removed, and a removal, once recorded, is never taken back. Giving up on a
joiner turns it into a leaver. A leader with an old copy can only repeat something permanent.

## Founding

A flag or a marker file cannot tell a first start from a lost disk. The first seed founds only when
every seed has told it that it belongs to no cluster, and the charter names each founder's disk by a
random number, so a founder with a new disk gets no founding state.

## Balancing

One weight covers commits, reads, bytes and the mere number of replicas, so idle and busy clusters
need no separate rules. The constants are guesses, not fits.

The first version moved a replica whenever the receiver stayed below 75% of the giver. Under the night
mix at 1,500 commits/s, from 3 nodes to 12 and then to 6, every check passed with no error, but during
and after the drain it made 19 copies for balance beside 11 for retirement, three of them of the
catalog. The log and the code suggested three causes: it balanced while nodes were draining, it chased gains of 2%, and a
new leader's commit rate was averaged up from zero, so a busy shard looked idle after each move. All
three were changed. The first correction went too far: a returning node stopped filling at 3 replicas
where the mean was 6.6, which a simulated test caught.

That run's latencies (p99 2.6 s) say nothing: the machine's load average was above 100.

## No merging

Merging two ranges with data needs their replicas on the same nodes and both logs stopped at once.
Reusing the id of a dead branch, so that its shards fill again, would poison caches and clients that
know the id. Instead a surplus shard is closed and dropped when it is empty, and its ids are given up:
there are two billion. The cost is that shard ids, which have 14 bits, are not reused.

## The clock

Taking the median of the wall clocks each time would let the cluster's time leap by hours when a
second node restarts with a wrong clock, and leap back when it is mended. A leap forward ages data; a
leap back leaves snapshots hours behind the stamps in the logs. So a running cluster keeps its own
time and only drifts, and leaps forward only as far as every clock of the panel agrees.

## Measured

Four real nodes and one client that commits in a loop, on a machine with a load average near 70. One
run; no commit failed, the 11,855 acknowledged entities matched the final count, and `check` passed.

| Event | Until healthy | Slowest commit |
| --- | --- | --- |
| Nothing | | 47 ms |
| A split of an almost empty shard | 0.3 s | 36 ms |
| A move of a leader's replica | 0.5 s | 32 ms |
| SIGTERM and restart | | 405 ms |
| `kill -9`, an empty folder, restart | 14 s, with the start of `up` | 1,188 ms |
| `kill -9` for good | 66 s | 1,137 ms |

In the simulation at 1,000 nodes with 3,000 branches, the median node sends and receives 4.4 frames a
second when idle, and the catalog's leader 816 (146 kB). The
cluster is healthy 0.43 simulated seconds after it starts, which counts round trips and not CPU.
