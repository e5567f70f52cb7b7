# A tenth of the whole test

This is the first run across machines that had everything together: 7.5 KB of content, the full rate from the first second, collection, the faults, `torture` and the sync through 36 crashes.
**It reached its end and every check of the benchmark passed, but it missed the limits by far, and `torture` had not ended.** [A second run](#would-less-packing-help) with half the packing had a far better tail.

9adad284 ran on 100 nodes, five on each of 20 virtual machines of 4 cores. Four more made the load, one ran `torture`, and the partner had 12 machines of 2 cores with a node each.
`main` had 4 million entities on 409 shards, and 300 forks were offered 20,520 commits a second for 600 s. The least round trip was 3 ms. It is one run, of 37 core-hours with the machines' start.

Two things differ from earlier runs. async-profiler sampled every node throughout, every 29 ms of its processor time. And 18 hosts kept their data on a file system without a journal, since the volume that can lose power has only 8 GiB.
The machines' own hosts withheld 3.8 of the 80 cores on average, and over a quarter of nine machines for at least one period of 10 s.

| Seconds | What happened | Cores of the nodes | Median edit, ms | p99 of edits, reads and strong transactions, ms | Refused |
| --- | --- | --- | --- | --- | --- |
| 0 to 50 | The cold start | 27 | 41 | 3,900, 3,800, 4,000 | 198,546 |
| 50 to 250 | Calm, but for a worker that was killed at 208 | 17 | 16 | 820, 750, 1,100 | 30,729 |
| Of those, 170 to 200 | The best half minute, with no mark | 13 | 14 | 53, 35, 88 | 0 |
| 250 to 302 | `torture` | 32 | 24 | 2,800, 2,600, 2,900 | 56,606 |
| 302 to 345 | The faults, until 335 | 30 | 54 | 4,300, 3,500, 5,500 | 357,200 |
| 345 to 600 | `torture` still merges | 27 | 19 | 1,700, 1,400, 2,100 | 48,423 |

Only 13 of the 600 seconds had all three p99s within 50 ms. The checks counted 8.7 million edits, read 109,652 back, and compared 385,254 amounts and 261 digests. All the garbage went.

## What gave way, in order of harm

### 1. The one lane of a leader of forks

The night began on seven leaders, with up to 7,900 requests a second on one lane. Leaders took half a core each in the best half minute, four fifths of it on lanes. Whenever such a lane got less than about two thirds of a core, it was full, and its forks queued for seconds.
The controller logged that 37 times in the night, as in "a lane is 100% busy with 5303 requests a second, stretched 1.5 times". No node's threads were stuck: the sampled `lane_delay_seconds` never passed 0.5. So that metric does not show such waits.

These are the seconds from 50 to 205, before any fault. A leader counts as robbed if its machine lost over 0.6 of its 4 cores to its host.

| A mark runs | A leader is robbed | Seconds | The median second's edit p99, ms | Seconds over 50 ms | Over 1 s |
| --- | --- | --- | --- | --- | --- |
| No | No | 54 | 49 | 26 | 0 |
| Yes | No | 27 | 88 | 25 | 0 |
| No | Yes | 70 | 130 | 63 | 21 |
| Yes | Yes | 4 | 140 | 4 | 0 |

So a mark doubles the tail, and a slowed leader makes it seconds. The two long episodes, from seconds 94 and 115, each lasted 11 s. In both, the leader's machine had lost 0.9 to 1.6 cores, and the controller saw the full lane within a second or two.
In the night, nodes were marked as late 78 times, 367 handovers were asked for, and the leaders of forks grew from 7 to 19.

### 2. `torture` beside the night

When it began, the nodes' cost went from 13 to 17 cores to 32. The nodes that only hold `main` went from 0.06 of a core and 190 packets a second to 0.24 and 1,150. I did not trace which of its calls did that. Its strong snapshots and forks of `main` go to every leader, and marks ran in nearly every pass from then on.

**It had no verdict after 570 s, where it was asked for 150.** A third of its studies merge with `main`, which takes 400 commits a second. Several were under way when its time was up, and each finishes its rounds.
Each merge of `main` then had 10,000 to 30,000 entities and took one to two minutes, so the next had as much to do. They shrank to a dozen entities only after the night. The last was still running when I gave the machines back, since my script did not wait for it.
So the second half of the night was never calm, and the judge counts it as calm.

### 3. The faults

A machine lost its power, another's disk took 20 operations a second, and two were cut off, for 33 s. 30 of 519 shards had no leader meanwhile, and over a fifth of all operations were refused.
After the heal, about 3,600 a second were refused for 14 s more. That ended in the second in which the dead machine's nodes served again, so I first blamed their absence.
But the rate is that of one shard of forks, which had made 1,870 commits a second and lost two replicas. Seven seconds after the heal its third replica led it, was marked as overloaded, used over a core, and committed 41 a second.
Ten seconds later the other survivor led it, at 2,640. That third node had used 0.7 to 0.9 of a core even while the shard had no leader, and its machine was the most robbed of all. Its profile of that minute shows no single cause.
The five restarted nodes [warmed up on scratch clusters](../design/cold-successors.md) and caught up, and kept their machine at 3.7 of 4 cores for 80 s.
The pass that met the faults took 51 s, 31 of them in `prepare`. The pass whose worker was killed took 10.6 s, no longer than others.

### 4. The cold start

The last refusal came in second 31, when the image of `main`'s entities was done, after 24 s of building. The first pass marked at the same time, and took 45 s. The compilers had a quarter of the nodes' processor time.
The judge counts these seconds, so they alone would fail it: they had 0.8% of the night's operations refused, where 0.01% are allowed.

### 5. The cost

100 cores for the full night are 487 µs a commit. The run took 1,212, and its best half minute 641. The judge's limit does not shrink with the cluster, so its "holds" means nothing here.

| Role, in seconds 170 to 200 | Nodes | Cores each | µs a commit | Packets received a second, each | For a commit | Lanes; compilers; log syncs, % |
| --- | --- | --- | --- | --- | --- | --- |
| Leads forks | 10 | 0.51 | 252 | 5,390 | 2.63 | 79; 6; 5 |
| Follows them | 17 | 0.14 | 116 | 313 | 0.26 | 57; 11; 18 |
| Holds the image | 9 | 0.17 | 75 | 1,143 | 0.50 | 81; 9; 3 |
| Only holds `main` | 64 | 0.06 | 198 | 192 | 0.60 | 62; 18; 9 |

The last column is of the profiles of the minute that ends about then. Sockets and their TLS are the largest item in every role, at 16 to 31%. The busiest machine had 16,000 packets a second, in and out, so packets did not bind. The generators took 269 µs a commit.

### 6. The sync

5.0 million records in 1,302 chunks took 139 s. That is a tenth of the work in more than the whole time, with the full test's 12 partner hosts and its crashes.

| Period | Records a second | The partner's cores, of 24 |
| --- | --- | --- |
| The 76 s with a crash every 2 s | 14,000 | 12 |
| The 63 s after them | 63,000 | 13 |

A partner's node served again about 7 s after its kill, so three or four of the 12 were down at any time. Its nodes logged 24 times that a shard had no majority. For 18 s one chunk arrived.
Afterwards every second partner machine used 1.2 to 1.6 of its 2 cores and received 43 to 69 MB a second, and the others half of both. Heaps of 2.4 GB ran short, with eight warnings that requests were stopped. The pump took 0.6 of a core.
The full size needs 500,000 records a second through the crashes. At this cost that is 100 cores of partner, and probably a sync that goes on with other shards while one has no leader.

A rehearsal had three partner nodes, of which one was killed every 4 s. 190,000 records took 143 s there, and two fifths of them arrived in the last two seconds.

### What held

Loading took 101 s, with 49 of the hosts' 80 cores busy and 180 GB written. That is 300 MB of content a second, and the compilers had 29% of the time. No host used over 6.5 GB of disk, and no node over 1.9 GB of memory.
Founding took 21 s, the checks 27 s, writing the sync's changes 30 s and the digests 12 s.

## The tools

`kill-in-pass` now runs on all hosts at once, and the one that has the mark's last worker kills it. At first each host asked at its own moments. In the rehearsal a second host then heard of the restarted mark, and killed its worker too. They now ask at the same moments.

## Would less packing help?

If the lane's headroom is what fails, 24 forks to a lane in place of 48 should end the waits of seconds, at some cost. That needs machines like these, since it is their stolen time that fills a lane. The same run can wait for `torture`'s verdict.

The second run had `FORKS_PER_LANE` set to 24 and the same seed, on 20 other machines, for 420 s and with no sync. It took 21 core-hours. Those machines lost a little more to their hosts, 4.7 cores against 3.8, and their least round trip was 2 ms against 3.

| | 48 to a lane | 24 to a lane |
| --- | --- | --- |
| Leaders of forks at the start | 7 | 13 |
| The cold start: refused; the last second with a refusal | 198,546; 31 | 37,253; 20 |
| Seconds 50 to 250: the three p99s, ms; refused | 820, 750, 1,100; 30,729 | **110, 67, 190; 0** |
| Of seconds 50 to 205, those with an edit p99 over 1 s | 21 | 3 |
| Seconds 170 to 200: the p99s; µs a commit; packets | 53, 35, 88; 641; 4.0 | 41, 32, 68; 729; 4.2 |
| Cores in seconds 50 to 250 | 16.9 | 18.2 |
| With `torture`, before the faults: the p99s; cores | 2,800, 2,600, 2,900; 32 | 670, 580, 940; 32 |
| Refused in seconds 302 to 345 | 357,200 | 126,135 |
| From the heal until nothing is refused, s | 14 | 6 |
| Loading, s | 101 | 82 |

**Half the packing took away most waits of seconds and every refusal of the calm period, for 8 to 14% more processor time.** It is one run each on different machines, and the faults struck different shards, so their rows say little.
The limits are still missed: 27 of 420 seconds held them. I left the constant as it is, since cost is a limit too, and the choice needs runs in turn. A lane that sheds or hands over its forks within a second might give both.

### Torture's verdict

It came 315 s after `torture` began, and 145 s after the night, and **it failed**, with 3,337 surprises. The five that it quoted were all a strong transaction that was refused its snapshot's stamp after its end.
That build gave this answer on a branch of over 16 shards, and the rehearsal had just 16.
`torture` then recorded the snapshot as 0. It also reported 3,003 broken snapshots, 95 pipelines, 8 stale reads and a cycle. The ten wrong reads that it quoted are all "at 0", and the stale reads and the cycle are judged by the same stamp.
The history was not kept, so I could not check the rest. The other promises that had cases held, among them 5,984 outcomes and 121 merges.

A pipelined writer on 20 shards showed the refusal on one machine. I first made `torture` ask less, which was the wrong end: 089f1ee6 had meanwhile [given programs the stamp back](../bugs/clients/stamp-lost-after-the-end.md), and 151f830d had changed how `torture` records it.
So I took my change out. I have not run that case on the mended build. **No run has yet given a passing verdict at this size.**
