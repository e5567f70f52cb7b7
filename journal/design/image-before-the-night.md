# The image before the night

## The problem

In [a tenth of the whole test](../measurements/whole-test-tenth.md) the night's first 24 s had no image of `main`, and the refusals ended when it was done. An image was earned by misses,
and then built by one scan for every eight nodes, which rested half of the time: 2,300 entities a second for each node. By that arithmetic, 4 billion entities would have none for the first hour.
It also died with its keeper. On 1,000 nodes under load, release 0.5.0 took 24 s for the links, and 94 s when it built the entities anew.

## When it is built

| Option | Why, or why not |
| --- | --- |
| The fork call waits for the image | It would take minutes at the real size, and most forks need none |
| The forking gateway tells the keeper | It may die, and forks that are made one by one pass through many gateways |
| **The four possible keepers count the branches once a second, and repeat the wish until it is met** | Chosen. The keeper stores no wish, so any failure only delays it. The count is a look-up in the catalog |
| **A command that waits** | Needed too: the benchmark, like any script, starts its load a second after the forking. Only the user knows in which direction the night will walk |

The benchmark runs the command, as the manual says, and reports its time as `prepare_seconds`. A load that starts without it still gets the entities, a few seconds in.

The keeper runs one queue of scans for each leader. Drawing as many scans as there are nodes at random would leave over a third of them idle. Nothing else was changed for speed.

| Real nodes on 10 cores of a busy machine, one run each | Entities | Both images, s | Entities a second for each node |
| --- | --- | --- | --- |
| 0.5.0, 8 nodes, after the load has begun | 640,000 | 3.4 | 24,000 |
| 8 nodes, before it | 640,000 | 2.2 | 37,000 |
| 12 nodes, 5 parts | 480,000 | 1.9 | 21,000 |
| The same, with new JVMs | 480,000 | 2.3 | 17,000 |

Each node scans twice in that time, for entities and for links, and the sample and the compilers are included. Content was 300 bytes. The first row flatters the old way: it ran at least four scans, which is half of so small a cluster.
With 8 nodes, a commit made 0.63 remote reads in the first 15 s, against 0.82 in the first 25 s before. The first second's p99 was 0.6 s against 0.7, so **on a small cluster the cold start is the compilers', and not the image's.**
This has not run on more than 12 nodes. There the keeper's 1,000 handshakes and the slowest machine will set the time, so a holder that is being filled now gets 12 s of patience.

Builds that misses have earned, and repairs under load, now also run on all leaders, each within its share for background work.

## Outlasting the keeper

| Option | Why, or why not |
| --- | --- |
| The layout in the catalog | A cache would enter backups and revivals, and the marks and the roster would still be lost |
| A deputy with a copy of the keeper's state | A second role, and 500 MB of roster twice |
| The successor continues under the image's name | Unsafe. A part that it refills has its windows, and a gateway with the old layout would read them as the old keeper's |
| **The holders give their parts a second name for the successor** | Chosen. Marks only add up, so two keepers can share a part, and neither needs to know whether the other lives |

No rule here rests on a timer. The successor starts with one window, and the old marks only send some readers of later windows to the shards. It has the holders list the roster from their rows, while gateways keep their copies.
Working out why two keepers are safe found [a wrong answer](../bugs/transactions/refilled-part-denied-a-large-entity.md).

On 12 real nodes under load, the image was taken over 7 s after its keeper was killed, and the part that the keeper had held was back 4 s later. The other parts serve throughout.

**Wrong guess:** that a keeper which was cut off would find its successor's image after the heal. It had searched during the cut, found nothing, and begun a repair, which went on afterwards. It now waits for the catalog before it searches.

## Late holders

A hedge came after 16 to 24 ms, or four times the mean, which each stall raised. Every read of a stalled holder waited for its own hedge, and there was a budget of 100.

| Tried, in the simulation | Result |
| --- | --- |
| 8 ms or twice the median of all holders; further reads of a late holder go straight to the shards, from the same budget | A paused holder used the budget up, and reads then waited 300 ms. A holder that was always 10 ms away lost a fifth of all reads to the shards |
| A median for each holder, and going round a holder is free from a late call until its next answer | With all holders 10 to 100 ms late, the shards got up to 27% of the reads |
| **The same, but only if it has answered nothing since that call was sent, and at most a quarter are so silent** | A stall of 250 ms costs the first read at most 12 ms, and the others nothing. With all holders 10 to 100 ms late, the shards get under a fifth of the reads |
| A second holder for each part | Not built. It takes 45 more nodes, and either halves each holder's calls, so that it wakes for more of them, or is as cold as a replica |

A quarter, since on 1,000 nodes a third of the machines stalled several times a second. A timer that itself fires late looks once more before it hedges, as the answer is then probably in the socket.
None of this was timed on real machines. The replica that is asked instead is hedged as before, after 16 to 24 ms.

**The holders' cost is unchanged.** It is two packets and a wake-up for each miss, and the look-up is [a sixth of it](entity-image.md#measured). Only fewer parts would lower it, and so smaller rows.

## A roster with gaps

The roster had to fit one message of 4 MiB, which is 800,000 gaps in 4 billion numbers. A collector that removes 1% leaves 40 million.
But a node may keep 17.6 bits for each entity, and a plain bitmap takes one for each number. So the limit was the message, and not the memory.

The roster of the image's stamp now travels in pages of about 1 MB, once. It takes up to a quarter of the cache, and a widening sends only the ids that have changed. 40 million numbers with 11 million gaps take under 6 MiB.

| Ids, where the cache is 1% of the graph | Roster |
| --- | --- |
| At least a quarter of the numbers in their range are used | Yes |
| Up to about a fifth have no number, and the rest are dense | Yes; those few are read as before |
| Sparser numbers, or random ids | None. An exact set needs log2(1/density) + 1.44 bits for an id, so no code fits below an eighth. A filter is not exact |

Pages on demand would not help, since skewed ids touch every page. The roster lies in the heap, so 4 billion numbers need heaps of 6 GB.
**What stands in the way at that size:** one lane of the keeper merges all ids, at an estimated 100 ns each, which is as long as the scans. Every leader of forks then fetches 500 MB from it. Neither was run.
