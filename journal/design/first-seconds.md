# Connections and compiled code in a night's first seconds

## The problem

[At full size](../measurements/first-minute-at-full-size.md#the-first-ten-seconds) the first ten seconds had 522,000 refusals. The nodes opened 160,000 connections, and their compilers took 71 cores although `branch prepare` had warmed them up.
Nothing below has been measured at that size.

## Who dials whom

I logged each dial with the call that caused it, on 24 nodes with 110 forks. All 110 dials of the first ten seconds were for calls between data lanes. No log or heartbeat needed one.

| Call | Dials |
| --- | --- |
| A point read at a shard of `main` | 91 |
| A read at an image's holder | 9 |
| Who leads a shard, and reads of its own layer | 10 |

At full size about 150 nodes lead forks, and their clients' work on `main` reaches all 1,000 nodes. That makes 150,000 pairs, which fits. A lane also learned of the image only after its first 32 misses and a call to the keeper, and read from the shards meanwhile.

| Option | Verdict |
| --- | --- |
| Send work on `main` through a few gateways | Not built. Each would get hundreds of dear calls a second, and misses of the image would still need a third of the connections |
| Relay rare calls through a holder | Not built. It adds a hop to the slowest calls, on nodes that every fork depends on |
| **Have `branch prepare` dial** | `LanePreparation`, on each lane that has a replica of a fork. It also fetches the images' layouts and the roster |

Followers dial too, since the lead moves all night, and a new leader is the node that can least afford a thousand handshakes. So there are no fewer sockets than before. No idle one is closed, and the kernel now probes each every 180 s in place of 60.

On 24 nodes, **4 connections were opened in the first ten seconds, against 84**, in one run of each. The machine was too busy for their latencies to mean anything.
The generators now read each of their forks three times before the mix, which opens the session with its leader's lane. That was not measured by itself.

**A handshake is no cheaper.** Both ends in one thread took 7.7 ms at first and 2 ms after 200, and with the compiler 23 and 3. Over half is Java's check of the peer's certificate, and three fifths of that is the signature itself.
Resumption does nothing for two nodes that have never met, and I found no way to leave that check to BoringSSL through Netty.

## What is compiled again

With `-Xlog:deoptimization`, every node threw away the whole path of a request as the night began, from `RequestParser` to `Rpc.call`. The optimizing compiler leaves out branches that it has not seen taken, and the scratch client never set `pipelined`, `fresh_only` or a commit's `own_last`.
Its graph also fitted the cache, so it never read from an image.

Three clusters of four nodes ran side by side, on six cores each, at 2,000 commits a second from the first second. The table has the first 58 s of one run, for all four nodes together.

| | Traps in optimized code | Compilers, core-seconds | Lanes | µs a commit | Edit p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 915 | 13.1 | 44.9 | 577 | 289 |
| The scratch traffic has those fields, and images | 796 | 11.4 | 43.3 | 547 | 212 |
| And `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 43 | 8.0 | 43.2 | 518 | 174 |

**A wrong guess:** that a few fields were the whole gap. Behind them came hundreds of other sites, such as a third class of list, and no scratch traffic will have them all.
The two options have the compiler keep every path. The lanes were no slower for it, and the warm-up took 35 s either way. They also stop it from hoisting checks out of loops. Nodes of one or two cores got them in 770797c6, and [lost them again](#what-the-two-options-cost-later).

**What is left** is flat: 300 to 600 methods on each node are optimized for the first time, for status reports, collection, the catalog and gRPC. The [ahead-of-time cache](compiler.md#the-ahead-of-time-cache) stores no code, so it would not spare those, and I did not try it again.

## What the two options cost later

A second model timed warm nodes. Two clusters of one node ran side by side on two cores each of a busy machine, one with the options and one without. They swapped cores between the runs of `packed.json`.

| The node's processor time | With | Without |
| --- | --- | --- |
| µs a commit, saturated, after 45 or 55 s | 70; 58; 69; 57 | 61; 56; 52; 49 |
| The same, then at 2,000 commits a second | 160; 134 | 137; 127 |
| Seconds to export a fork of 300,000 reaches for a sync, without the compilers | 5.9; 4.7; 3.6 | 5.1; 4.0; 3.4 |
| To apply those chunks | 8.6; 7.5; 6.9 | 7.9; 6.7; 6.3 |
| To import 300,000 reaches into `main`, and twice into a fork | 16.6; 31.0; 38.2 | 15.3; 30.0; 39.3 |

Of ten queries, nine took 2 to 57% more and one 24% less, in one short run each.
So the options cost about a tenth for as long as the node runs, and had saved a twentieth in the first minute. The night uses too many cores and its hottest lanes are full, so **they were taken back**. The richer scratch traffic stays.
The first minute's traps are back at 796 for that. Neither side of the trade was measured by itself at full size.
