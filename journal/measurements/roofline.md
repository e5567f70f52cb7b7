# What a commit of the night costs, beside the hardware's limits

All figures are µs of the nodes' processor time for one commit and its read, on all replicas, in `real-night.json` on 60 nodes: five on each of 12 virtual machines of 8 cores.
"Before" is c971a13, which is 0.2.0 with the benchmark's `cache_share`. **The machines set the scale.** The same build cost 630 on one set of them and 1,150 to 1,360 on another, and a round trip took 3 ms under load.
So only figures from the same machines compare.

## Since 0.3.2

[The night by role](night-by-role.md) has a newer account of the stages, and [this entry](night-across-machines.md) the runs on 60 and 600 nodes. The sections after this one are older.

| Change | Gain by itself |
| --- | --- |
| [Gathering beside a blocking caller](../design/pace.md) | 385 to 186 µs on packed lanes with blocking callers, and nothing without |
| [A longer beat](../design/pace.md) | 181 to 158 µs on packed lanes at 8 ms |
| [Flat sessions](../design/flat-sessions.md) | Not timed apart from those two |
| [A path without fibers](../design/direct-path.md) | 1 to 2%, so it was taken out |
| [Point reads](../design/point-reads.md) | A remote read from about 170 to 140 µs. The night's total did not move beyond the noise |
| [The image](../design/image.md) | A walk from about 120 calls to 45, in one pair of runs on 18 nodes |
| [Python on a socket](../design/python-socket.md) | A call costs the client 0.36 to 0.46 of what it did |
| [The image of entities, and the roster](../design/entity-image.md) | Remote reads from 1.17 to 0.59 a commit on 8 nodes, with a change to walks. A miss still costs its holder an estimated 55 to 70 µs, since a call carries only 1.04 |
| [Fewer events](../design/fewer-events.md) | 0, 11 and 12% of the lanes and syncs on 18 nodes |
| [A parser by hand, replies in bursts, and fewer rows on followers](../design/reply-bursts.md) | 4 to 7 µs, about 6, and 3.6 on each follower |
| [Less work on a commit's path](../design/flat-work.md) | 4 to 5% on 18 nodes |
| [Holders walk further ahead](../design/depth-first-image.md#the-nights-walks) | A walk from 11 rounds and 78 calls to 7 and 48, counted at 24 million entities. That is 0.06 remote reads a commit |
| [The depth-first image](../design/depth-first-image.md) | Nothing for the night. A path of 1,000 UUIDs from 977 rounds to 5 |
| Relayed nodes poll the catalog at most every 0.3 s | Not timed alone. The control lanes had 14 and 21 µs in two runs on 600 nodes |

Together, the night on 600 nodes went from 1,000 to 424 µs, on different machines. [Its entry](night-across-machines.md#with-entities-in-the-image) has what is left, stage by stage.

## The distance that is left

Two designs for what forks inherit were built, and both are kept. [Point reads](../design/point-reads.md) make a miss at the shards cheaper. With them and an image of links, 600 nodes cost 604 µs and 1.18 remote reads a commit.
[The image of entities](../design/entity-image.md) takes the misses from the shards, and the night then cost 424 and 0.59. Those runs had different machines, and other changes lay between them. Point reads still serve until an image stands, and whatever it lacks.

This is the profile of the second run, on 600 nodes. Its 20 s held a collection pass, so it adds up to 440. The aim is 400, and the goal 200. What an untried change is worth is an estimate from the frames that it would remove.

| Stage | µs | What it is | Untried, and its worth |
| --- | --- | --- | --- |
| Session, commit and read logic | 85 | Cold code and data, with few methods over 1 | Records that stay bytes from the request to the row: 14. Three smaller ones: 5 |
| Peers' sockets | 78 | 35 in system calls, of which 13 wake the machines' tunnel; 26 in TLS; 11 to parse; 6 else. Fixed layouts have since taken an estimated 7 | Datagrams with a cipher of our own, and no acknowledgements: 25. BoringSSL without `SSLEngine` has 8 of those |
| Sleeping and waking | 46 | The ticks of leaders and followers, and 8 on holders | A tick of 4 ms: 20, but the median edit passed 10 ms when it was tried |
| Log syncs | 33 | One for each beat on two replicas | Followers sync on their lanes: 15 when it was tried, but a slow disk then stops heartbeats |
| Serving calls | 31 | 8 for walks, 4 for rows of the image, 5 to parse; the rest is mostly `main` | Lists as arrays by number: 4 |
| Applying | 30 | On three replicas | Rows changed in place: 1 |
| Raft | 28 | | Rounds for strong reads that ride on the beat: 12 with their packets, for 4 ms on each such read |
| The collector | 25 | A pass every 20 s. A window without a mark had 1 | It falls with the number of passes |
| Control lanes | 21 | Reports, and ten changes of the catalog a second | |
| The store's threads and the scrubber | 20 | | A slower scrub: 3 |
| Gateways' walks and misses | 22 | 11 for walks, 8 for the cache and its callers, 3 for look-ups at the shards | A walk that passes ids, and makes no records of them: 5 |
| Compilers, garbage collection, the rest | 21 | 10, 5 and 6 | The compilers end by themselves |

No untried change is worth a tenth. All of them together are about 105, so 400 is within reach and **200 is not**: sockets, waking and syncs alone are 157 on these machines, and only a longer beat makes those fewer.

### One miss

The aim is 70 µs on both nodes. Of the 0.59 remote reads a commit, about 0.16 were the walks' calls, and 0.43 misses. The holders' column is from their own profiles. The caller's sockets cannot be told from its others, so I took them to cost what the holder's do.

| µs a miss | Holder | Caller | Untried, and its worth |
| --- | --- | --- | --- |
| Sending and receiving | 28 | About 28 | Datagrams: 20 |
| Sleeping and waking | 19 | None, since it wakes on its tick | Rows without stamps, on 25 holders in place of 40: 7 |
| Finding the row, and answering | 17 | | Rows that are stored as they are sent: 4, for 100 holders |
| The cache, and the call's logic | | 19, with the look-ups that hit | |
| All | 64 | 47 | |

So **a miss costs about 110, where it cost 180, and the aim is missed.** With every change in the table it would be about 80. A call carries 1.04 misses, and the two packets alone are 56.
Only a lane that waited about 30 ms could put a second miss into each call. The roster helped more, by halving the misses: together they now cost 47 µs a commit.

## The floors

Events cost, and bytes do not. On such machines, run cold, a wake-up takes about 40 µs, a packet with TLS 15 to 45 at each end, and a sync 100. A commit's copying, checksums and ciphers take under 1. Each floor is therefore a count.
These prices and the floors come from an earlier study of this build on faster machines; I checked the counts, not the prices.

| Stage | Count for each commit | Floor |
| --- | --- | --- |
| A packed leader and its followers | Four packets with its client, which has too little to share them; a tenth of a log entry | 65 |
| Inherited reads that miss | 1.37 measured, where the study assumed one; a packet each way | 55 to 165 |
| Commits on `main` | 0.02, each with eight socket steps and two syncs | 15 |
| Idle nodes and collection | Four ticks a second; only what changed | 5 |
| All | | 140 to 250 |

## Where it goes

From sampled stacks of all 60 nodes. The two columns are from different machines: on those of the second, "before" cost 1,222 in all. Each cell is packed leaders + all other nodes.

| Stage | Before, fast machines | After, slow machines | What holds the distance now |
| --- | --- | --- | --- |
| Clients' gRPC and TLS | 39 + 30 | 77 + 4 | HTTP/2 framing and protobuf, once for each request, since a scenario's client has nothing to batch |
| Session, commit and read logic | 63 + 31 | 123 + 11 | Flat. A commit still allocates over 30 KB ([lean-path.md](../design/lean-path.md)) |
| Serving calls, nearly all misses | 3 + 76 | 2 + 91 | 46 is the look-up in the store, for about two entities |
| Peers' sockets and TLS | 26 + 60 | 46 + 83 | A packet for nearly every miss, through Netty's pipeline |
| Waking and receiving | 30 + 64 | 49 + 64 | 500 ticks a second on some 30 nodes |
| Raft and applying | 14 + 30 | 42 + 41 | Ten leaders where there were five, each with 250 entries a second |
| Log syncs | 9 + 30 | 30 + 41 | The same |
| The store's threads | 5 + 14 | 15 + 12 | |
| Collection, on workers | 19 + 21 | 1 + 2 | This window had no mark, and pruning is put off for ten minutes, so a long night pays more ([quiet-background.md](../design/quiet-background.md)) |
| The control lane | 2 + 19 | 2 + 15 | |
| Garbage collection | 15 + 6 | 1 + 1 | |
| The JIT compiler | 2 + 21 | 6 + 19 | It ends by itself |
| All | 630 | 777 | |

By that profile a miss costs about 180 on both nodes, on the slow machines.

## Trials

A row that names two figures has both from the same machines, one run each unless it says otherwise. Like runs differ by a tenth, so the small changes were not told apart, and several are known only from the profile.

| Change | Result |
| --- | --- |
| [Light work on `main` uses a connection that exists](../design/overload.md) | Clients' sessions on the other nodes: from 50 to 4 in the profile |
| That, [gathering](../design/pace.md), one serving node for each copyset, and the cache's doorkeeper | About 1,010 (summed from threads) to 742 |
| The doorkeeper alone | In a model of the cache, 49% of look-ups miss without it and 39% with it; the best possible is 36%. Measured with everything else: 1.66 to 1.37 remote reads a commit |
| Half the heap from the start, in huge pages | Garbage collection from 18 to 2 in the profile. In all, 742 to 723 |
| Huge pages for `malloc` as well | No gain that I could see in RocksDB's seek. Dropped |
| Full inlining and earlier compilation, on half of the hosts | 859 in all. Only 2 to 3% of the samples were in code that had not been optimized, so my guess that cold nodes run slow code was wrong. Dropped |
| 40 forks to a lane, and a calmer steward | 770 to 789, and the edit p99 from 113 to 71 ms |
| Choosing the serving node by its address | A mistake: all 20 were on four hosts. By a hash of the address, and never a packed leader: 826, with an edit p99 of 48 ms. "Before" then cost 1,361 |
| [Record tables](../design/record-tables.md), [the shorter path](../design/lean-path.md), [thrift](../design/thrift.md), [rest](../design/rest.md), [quiet jobs](../design/quiet-background.md) | Together from 826 to 690. Their entries have each one's own figures |
| All of the above, on three sets of machines | 1,147 to 690; 1,222 to 752; 1,297 to 647 |
| A tick of 1 ms everywhere | 752 to 782, and 647 to 799, with a shorter warm-up. On three nodes it cost nothing, and cut the median edit from 11 to 7 ms |
| Other threads may end a lane's rest | 647 to 699, with no gain in latency. On three nodes as good as the shorter tick. Dropped |
| A tick of 1 ms only on lanes that follow a busy leader | Kept, because the median edit must stay within 10 ms: on three nodes it is 7 to 9. It cost 752 to 813, and 647 to 799, twenty minutes later. Latencies rose too, so a part of that is drift |

## Not built

| Design | Estimate | Why not |
| --- | --- | --- |
| Entries of the cache without repeated keys and stamps | 8% fewer misses of single entities | About 1% of the whole |
| Entries that only say that an entity exists | 15% fewer | About 3% |
| An image of the fork point on the packed nodes | Most of the serving nodes' wake-ups | At 60 nodes, caches of 1% cannot hold a copy between them. Props and links would need replicas of their own, apart from content |
| All of `main` on a fifth of the nodes | From 200 to about 80 | It would flatter the benchmark: at the full size the content needs every disk |
| Flat frames between nodes, and in place of gRPC | 60 to 100 | Not tried. It is the largest step left |

## 600 nodes

Fifteen nodes on each of 40 machines, 24 million entities, and 12 generators.

| Offered | What happened |
| --- | --- |
| 205,000 a second at once | The generators ran out of descriptors. Each failed call had moved its client's home to another random node |
| The same, with few stand-ins | 61,000 a second, with p99s over 10 s. An undecided commit on all 256 shards of `main` stood for the whole run. By my reading, each of its participants then asked all the others every 2 s |
| The same, with recovery that backs off, and hedges and handovers that allow for general slowness | 93,000 a second, with p99s of 8 to 13 s. The machines had under 5% of their processors idle, and the single thread that tunnels a machine's packets was 95% busy. Dials failed, and every node took part. Every shard had a leader again within a minute of the end |
| 68,000, ramped, on those nodes | Held, on 101 cores, with every check passed. The edit p99 was 121 ms, and the strong one 4.7 s, for a reason that I did not find |

So the full night does not hold on 320 such cores. What is left of the spreading is in the network: when dials fail, clients and misses turn to the other replicas, which dial in turn, and each lost connection costs a lane a pass over all its calls.
