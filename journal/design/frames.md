# Frames, and many commits from one Python thread

> Partly replaced. Integers among doubles are now read as doubles: [docs/clients.md](../../docs/reference/clients.md#frames) has the present dtypes.

## The problem

On a river network of 67,313 reaches, a Python scenario spent 14.3 of its 16.8 s fetching links one reach at a time. All reaches and
links took 44 s to read, a timestep took 1.1 to 1.8 s to write, and one thread made 280 to 390 small commits a second.
The targets were 1 s, 0.5 s and 5,000.

## Method

Three local nodes shared 5 cores, and the client had 2 others, on a machine whose other cores were overloaded (load 55 to 100 on 32).
Each run began seconds after the nodes had started and the network had been imported, so the JIT compiler is in every figure:
it was 32 to 45% of the nodes' CPU in two profiles. A read is both frames, with all props, on a new fork. A write is one column of
doubles for all reaches. The runs are of different commits, and were not alternated with the old one.

| Run | Read, s | Write, s | Commits a second |
| --- | --- | --- | --- |
| Columns built on the lane | 1.98, 0.93, 0.82, 0.95, 0.80 | 1.09 at first, then 0.36 to 0.67 | 7,178 to 8,487 |
| Columns built on workers, while the lane reads on | 1.28, 0.68, 0.66, 0.57, 0.57 | 0.79 at first, then 0.34 to 0.59 | 7,506 to 8,395 |
| The same on a later commit, 8 writes after each read | 1.31, 1.32, 1.30 | 0.37 to 1.85, median 0.56 | 6,470 to 6,596 |
| That commit again, the reads first | 1.30, 0.88, 1.49, 1.82, 0.76, 0.74 | 2.15 at first, then 0.48 to 0.69 | |
| And once more, with a profiler | 0.85 to 2.68 | 0.45 to 2.29 | |

So the commits meet their target, the read meets it in some runs, and the write is at it or a little above. Why the later runs are slower
is not known. In their profile, building columns took about five times the CPU for each frame that it had taken on the lane. A guess, not checked, is code that
was not yet fully compiled and ran on several threads at once.

## Reading

`get_many(ids, links=True)` took 2.3 to 2.5 s for the network, with a Python object for each entity, link and prop. So props travel as
columns. Numbers are little-endian arrays that NumPy uses as they are. A column holds one kind of value and lists its rows, so gaps, sparse
props and props of mixed kinds need no special case on the wire. Arrow would have added a large library to the nodes and to the client for the same arrays.

The node still parses each entity and link into objects to build the columns. Writing columns straight from the records is the next step for reading.

The dtypes are chosen to lose nothing. Integers with gaps are `Int64`, since `float64` would round them above 2^53. A prop that is an integer in one
row and a double in another stays `object`. A missing value in a written frame removes the prop, as `None` does in `set`: leaving the prop alone would make a
round trip to another branch inexact.

## Writing

A frame is one edit on the wire, and the node takes it apart into a `set` for each row. The limits, previews and checks then need to know nothing of frames.

`write_frame` keeps six commits of up to 4,096 rows under way. The guess that the one gateway was the bottleneck was wrong. In one run, in turn, five times each:

| Commits go to | Rows in each | First write to a fork, s | Second, s |
| --- | --- | --- | --- |
| The leader's node (kept) | 4,096 | 0.56 to 0.83 | 0.41 to 0.55 |
| The leader's node | 16,384 | 0.62 to 0.72 | 0.49 to 0.94 |
| All three nodes | 4,096 | 0.66 to 1.17 | 0.46 to 0.67 |
| All three nodes | 16,384 | 0.49 to 0.73 | 0.38 to 0.58 |

The time is in work for each entity: the leader's check that it exists and has room, the gateway's look at what it inherits, and applying it on three replicas.

## Many commits

A second, asynchronous copy of the rules for failover and lost replies would drift from the first. Instead an attempt is split into sending and finishing.
`commit_async` sends at once. One thread finishes, in order, the commits that simply succeed. One that fails, or is 0.1 s late, goes to a pool, which runs the
blocking code from there on, so that it holds up no other.

## Detaching

Listing the incoming links in the client and unlinking them would miss those added since a weak snapshot, and would stop at 100,000 edits.
So the node does it, at the commit's own read, and a hub's incoming links join the staged delete that large entities already use.

## Times on a real river

These are the times of one Python process on the Texas-Gulf river network of 67,313 reaches, from `clients/python/time-river ./branchgraph rapid_connect.csv`.
It shared six cores with three nodes, on a machine of 32 cores with a load average of 40 to 47. Each range covers three runs, of seven rounds each.

| | Median, s | On nodes that have just started, s | CPU of the client, s | Of the nodes, s |
| --- | --- | --- | --- | --- |
| All reaches and links of a fork into frames, the first time | 0.55 to 0.73 | 1.3 to 1.6 | 0.17 to 0.19 | 0.63 to 0.94 |
| The same on a further fork | 0.11 to 0.13 | 0.15 to 0.21 | 0.05 to 0.06 | 0.05 to 0.09 |
| The same once the fork has changed every reach | 1.1 to 1.3 | 1.4 to 1.5 | 0.15 to 0.19 | 1.1 to 1.5 |
| `write_frame` of one prop to all reaches | 1.2 to 1.5 | 1.8 to 2.1 | 0.08 to 0.11 | 2.0 to 2.4 |
| 10,000 small commits with `commit_async` | 1.5 to 1.7 | 1.5 to 1.8 | 1.2 to 1.5 | 1.0 to 1.1 |
| Finding the one dam | 0.05 | 0.25 to 0.30 | 0.01 | 0.05 to 0.07 |
