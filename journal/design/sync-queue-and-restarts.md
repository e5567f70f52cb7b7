# A sync's queue, the partner's serial steps, and its restarts

## The problem

The whole test's sync [became slower](../measurements/sync-at-full-size.md) when its queue at the partner outlasted the calls' deadline. Even without that, it would have needed about 102 s of its 100:
the first 10 s carried next to nothing, and the partner stopped at about 700,000 records a second with half of its cores idle.

All figures here are from one machine of 32 cores that eight other jobs kept at a load of 35 to 95. Times of single runs differ by a factor of two there, so bytes and processor time say more.
The data are 1.93 million of the test's records, in 501 chunks on 100 forks, as `scripts/time-night-sync --batch --forks 100` makes them. Three nodes of the partner stand for one of its four copysets, which must take 175,000 a second for that 700,000.

## What was built

| Change | Why | By itself |
| --- | --- | --- |
| A reply begins no further piece once it has 1 MiB, and cuts its first piece alone | The window counts calls, and a call carried three first chunks | 501 calls for 501 chunks. The collapse itself was not reproduced |
| The window takes a call as late once the partner reports 5 s for it. A failed call halves it, also below its first width, and waits for a new turn | It learned the queue's length as usual | `WindowTest`; not timed |
| A call that fails books the chunks that it wrote, and the booking may outlast the call. One that has waited for half its time writes nothing | Finished work was sent again | `CarrierTest`; not timed |
| No segment of the log is laid out after one whose mean batch had over 64 KiB | Each was first filled with zeros, a page at a time and with eight syncs, unless a used one was free. After a restart none is | A new partner writes 6,230 MB where it wrote 7,358. With used segments at hand, nothing |
| A source advises 12 calls for each lane, not 3, and a queue begins at half its limit, not a quarter | A call spends two thirds of its time at the partner, so three nodes kept only 18 under way | With 16, on a partner in memory: 14.3 s cold and 6.2 warm, where 3 took 28.9 and 13.8 under more load. At full size only the first width counts |
| The store writes records and content on two threads | See below | Not timed apart |
| Recovery reads the log into two buffers, in steps of 256 KiB | See below | 1.5 GB of log: 0.72, 0.74 and 0.72 s of processor time, where it took 1.0, 4.7 and 2.0 |
| The first trial of the way runs beside the plan | It loads a node's client | 0.7 s, by a trace of the calls |

All but the recovery together, against 65e43db3, in turn, with both clusters on one disk and no crashes:

| | 65e43db3 | Then |
| --- | --- | --- |
| Seconds, cold | 14.7; 13.3 | 13.0; 13.9 |
| Seconds, warm | 9.2; 9.5 | 7.8; 8.3 |
| MB written, cold | 7,339; 7,421 | 6,169; 6,210 |
| The partner's core-seconds, cold | 126; 117 | 113; 126 |
| The same, warm | 73; 69 | 70; 76 |

So **a record costs the partner no less than before**, and a cold partner without crashes is no faster.

## What limits a partner

**Two threads of each node see every byte.** One node alone took 226,000 records a second on the disk, warm. By a profile of wall time, the store's writer was then busy for 41% of the time, a quarter of that in syncs, and the log's thread for 40%.
No lane was near its limit. On a machine of half the speed that also loses cores to its host, both are nearly full at 175,000, while most cores idle. That fits the one machine whose replicas were 45 s behind, but it is inferred.
Runs are dealt evenly, so the slowest node decides when the sync ends.

**A restart reads the whole log.** While any member is behind, which in this test is nearly always, a large node keeps six rounds of 256 MB. Recovery took a new buffer of 8 MB for each segment, in a heap that nothing had touched yet.
The next node of the copyset dies 8 s after the last, so each second of a restart is a second less to catch up in.

**Cold code doubles the cost.** A new partner used 131 core-seconds, and then 64 for the same work. The compilers took over a third of the first. Warm, the lanes take 34%, the workers 18% and the store's threads 19%.
No single function of ours has a tenth: packing content has 9%, and the kernel's copies for the store 7%.

**Before and after the chunks,** with 2,600 small forks on three cold nodes a side: the trial took 0.7 s, the plan 1.5, the parent's empty run 0.7, placing 2.2 and publishing 1.7.

## Reading the next large run

Each progress line of the benchmark, and `calls` in the JSON of `sync`, has the repeated calls and four times of a call.

| If most of a call is | Then the limit is |
| --- | --- |
| Cutting | The source |
| Delivering, less the partner's time | The network, a cold client, or calls that a dying node took with it |
| The partner's time, less writing | Its gate, which is the harmless queue, or its catalog |
| Writing | Its workers, logs or stores. `write_stall_seconds` tells the last |

## Tried or considered, and left

| Option | Why not |
| --- | --- |
| Regions of 32 MB, so that a chunk's buffers are no humongous objects | The collector then copies them: 3.5 s of pauses, where 4 MB had 1.6 |
| Placing all runs in calls side by side | They would draw the same ids from each shard's narrow window, and conflict |
| Warming the source's nodes up while runs are placed | Three nodes cannot show what it gains |
| Giving runs to whichever copyset is fastest | It is the remedy for one slow machine, but needs runs to be placed as the sync goes. It was [built later](sync-reserve.md) |

## Wrong guesses

- I first took 100,000 records a second on 4 of 24 cores for the disk's limit. In memory it was hardly more. The sender's own advice was the limit.
- I suspected the catalog, which each chunk asks three times. It batches amendments, and took about 3% of a sync of tiny chunks.
