# A sync's tail: the last mirrors go to the nodes that are free

## The problem

On 1,000 nodes, 47a747cd synced 50 million records through 36 crashes in 115 s. The limit is 100. Only 8 of 13,015 calls were repeated, so [the collapse](../measurements/sync-at-full-size.md) is gone.
All figures of this section are from that one run: its progress lines, and the partner's logs and samples.

| Seconds | Records a second | What happened |
| --- | --- | --- |
| 0 to 5 | None | The plan, the parent's run and the placing. The catalog's first member was killed in this time |
| 5 to 40 | 340,000 | First chunks, through crashes |
| 40 to 75 | 470,000 | Later chunks, through crashes. Near second 65 the catalog's copyset had no majority for some seconds, and all four waited |
| 75 to 95 | 770,000 | No crashes |
| 95 to 112 | 370,000 | **Two of the four copysets had finished**, at 93 and 96 s. The others ended at 110 and 112 |
| 112 to 115 | None | Publishing |

**Each copyset got the same bytes, 6.8 GB, but not the same machines.** The two late ones had the machines that lost most to their hosts, up to 4 of 8 cores. Those took up to 14 s from a kill to serving, where a good one took 2.3 to 4.
One of them, and one of another copyset, fell so far behind that they needed snapshots after the crashes.

**The rate through crashes seems to be that of a cold follower.** From a kill until the dead node is back, a copyset commits only as fast as the node that was killed before it, which is 4 s old and still catching up.
A follower took in about 120 MB a second when warm, from a log or a snapshot alike, through the test network's tunnels. Through crashes a copyset made about 60. That the one limits the other is inferred.
The nodes used 3 to 5 of their 8 cores, and the compilers took 10 to 14 core-seconds of each life of 20 s. The disks were no limit: waits for them took about 0.1 cores, and write stalls at most a second on a node.

## What was built

The sender has two thirds of the runs placed at once, as before. Of the last third it only asks which have places already. The others are the `Reserve`.
When a node's last slices are under way, up to four tasks take a few runs each from it, have the partner place them on that node's shards, and carry them. The portions shrink towards the end.

- It needs 36 new mirrors for each node. Smaller syncs, and those to mirrors that exist, are dealt as before.
- An older partner does not know the two new fields and places all runs at once, so there is no reserve.
- The disks fill unevenly, by as much as the copysets' speeds differ. Each still gets two thirds of an even share.

**By itself it should gain about 9 s** in a run like the above: the 6.4 million records of the tail at 770,000 a second. Placing a third fewer runs at the start may add under a second. That is arithmetic, and was not measured at full size. It does not reach 100 s on such machines.
`CarrierTest.theLastMirrorsGoToTheNodesThatAreFree` stops one of three copysets during a sync of 330 forks. That copyset then holds at most 85 mirrors, where an even deal gives 110.

**It costs small runs more calls,** since those of the reserve travel one to a call. A million records of the night on 600 forks went to six nodes in 380 to 398 calls, where they took 185 to 198.
On a busy machine, that took 11.1 and 19.4 s cold against 12.9, and 7.9 s warm against 8.0. The 19.4 ran beside tests. `--verify` passed, also after a sync with a crash.

## Tried and left

**Less inlining on the partner.** Three cold nodes a side, each told that it has 8 cores, synced 1.16 million of the test's records without crashes, on twelve busy cores. Each figure is one run, in µs of processor time a record.

| | Partner | Source |
| --- | --- | --- |
| The JVM's defaults | 91; 79 | 59; 60 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 77 | 61 |
| `FreqInlineSize=50`, `InlineSmallCode=500` | 65 | 45 |
| Both | 69; 66 | 45; 44 |

So a cold partner needs about a fifth less with less inlining, and no JVM of this test gets warm. But [warm code is then an eighth slower](compiler.md), and a real node is warm nearly all its life. Nodes of over two cores keep the defaults.

## Not tried

| Option | What it might gain |
| --- | --- |
| Begin the first chunks after the first call that places runs, and publish finished runs while others travel | Up to 2 s at each end |
| Write a chunk's hashes and its shard's mark without waiting for the entry before | Two of its three rounds through the log. The partner's queues were full, so perhaps little |
| Remember a leader for each shard, not for each queue | After crashes a queue's shards have two leaders, so some chunks take an extra hop. One node received 9.2 GB and stored 6.8 |
| Have a restarted node catch up from both peers | Up to twice the rate while it matters, if one sender's tunnel is the limit |

## Wrong guesses

- I looked for uneven dealing, or too few calls, in the tail. The bytes were even, and the late copysets took in 70 to 120 MB a second to the end.
