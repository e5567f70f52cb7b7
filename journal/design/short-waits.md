# Shorter waits on a lane that gathers

This design was first left out for its cost. It is in the product with [three changes](#what-was-added).

This changes the beat and the ticks of [pace.md](pace.md), and removes the holding of reads in [reply-bursts.md](reply-bursts.md). What a wake-up for the log does has [changed since](once-a-beat.md).

## The problem

A scenario waits for each answer, and has 15 ms for one edit and one read. On one machine their medians were 9 and 6 ms, most of it our own waiting.
An edit waited for a tick of 2 ms, for a beat of 8, and for another tick after its sync and its acknowledgement had come. A read was held 3 ms to share a packet.
The aim was 5 and 3 ms for at most 8% more processor time, and a higher rate for 16 waiting clients.

## What was built

- The beat is 4 ms, and reads are not held.
- A resting lane wakes for the log's packets and for a finished sync (`Rest`). Each of those is a whole batch already. Clients' packets and calls between nodes still wait.
- The tick is the beat. The turns for the sync and the acknowledgement read the clients too, and so replace the tick between two beats. The short tick of a lane that follows is gone.

Netty's wait ends for any socket. So the rest is a `ppoll` on an eventfd and on a second epoll set, which holds only the log's connections.

## Each change by itself

Throwaway switches were turned every 2 s in warm processes, in random order, three rounds in each run, on a virtual machine of 32 EPYC cores. Seeds were fresh, and every check passed. Clusters that ran side by side shared the disk.
Triples are edit, read and strong transaction, in ms. Cost is that of the lanes and sync threads of all nodes against the first row of the same run: the median and range of the runs. Segments are all of TCP's for a commit, those to clients included.

*The night* is one packed leader's share: 9 nodes on 8 cores, 45 forks, 3,078 commits a second, TLS and collection. It had six runs. *Packed* is `packed.json` with 50,000 entities, and had three. *Wake* is the fourth and fifth rows together.

| | Night: median | p99 | Cost | Segments | Packed: median | Cost | Segments |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 8.4, 5.4, 12.8 | 19, 14, 28 | 287 µs | 4.72 | 7.7, 4.9, 11.9 | About 130 µs | 3.74 |
| Beat of 4 | 6.4, 4.3, 10.1 | 16, 11, 24 | 1.06 (0.95 to 1.08) | 4.93 | 5.7, 3.3, 9.6 | 1.22 | 4.12 |
| Reads not held | 8.6, 3.0, 12.8 | 18, 9, 23 | 1.07 (1.01 to 1.14) | 5.06 | 7.8, 2.2, 11.8 | 1.11 | 4.07 |
| A sync ends the rest | 8.3, 5.2, 12.3 | 18, 12, 23 | 1.07 (0.92 to 1.14) | 4.76 | 7.5, 5.0, 11.5 | 1.10 | 3.73 |
| A log packet does | 7.9, 5.2, 12.2 | 18, 13, 25 | 1.07 (0.96 to 1.11) | 4.73 | 7.1, 5.0, 11.3 | 1.04 | 3.73 |
| A call or its answer does | 8.1, 4.9, 10.8 | 18, 12, 23 | 1.09 (1.04 to 1.21) | 4.85 | 7.7, 5.0, 11.9 | 1.05 | 3.71 |
| Beat of 4, reads not held | 6.5, 3.2, 10.4 | 16, 10, 23 | 1.12 (1.02 to 1.21) | 5.17 | 5.6, 2.3, 9.6 | 1.22 | 4.31 |
| That, and wake | 5.3, 2.5, 8.4 | 14, 10, 19 | 1.15 (1.04 to 1.21) | 5.42 | 4.8, 1.8, 7.6 | 1.45 | 4.50 |
| **That, and a tick of 4** | 5.5, 2.8, 8.9 | 14, 9, 20 | 1.10 (1.06 to 1.20) | 5.28 | 5.0, 2.1, 8.2 | 1.38 | 4.48 |
| That, and calls wake | 5.3, 2.2, 7.8 | 15, 9, 20 | 1.24 (1.11 to 1.48) | 5.42 | 5.0, 2.2, 8.2 | 1.33 | 4.47 |
| Wake, not held, beat of 6, tick of 3 | 6.9, 3.1, 11.1 | 17, 10, 24 | 1.16 (1.04 to 1.23) | 5.20 | 6.0, 2.2, 10.4 | 1.23 | 4.28 |

A second trial had three runs. *Heavy* is `packed.json` at 50,000 commits a second, on three nodes with 12 cores.

| | Night: median | Cost | Segments | Heavy: median | Cost | Segments |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 8.9, 5.5, 13.4 | 310 µs | 4.68 | 10.6, 4.8, 14.3 | 71 µs | 0.45 |
| **As built** | 5.8, 2.9, 9.7 | 1.15 (1.09 to 1.17) | 5.25 | 6.9, 2.8, 10.7 | 1.05 (1.02 to 1.07) | 0.63 |
| With a tick of 2 | 5.7, 2.6, 9.1 | 1.17 (1.11 to 1.18) | 5.39 | 6.7, 2.7, 10.2 | 1.10 (1.07 to 1.10) | 0.67 |
| A sync does not wake | 6.3, 3.4, 10.6 | 1.12 (1.07 to 1.13) | 5.17 | 11.7, 3.9, 18.4 | 0.96 (0.93 to 0.97) | 0.52 |
| Beat and tick of 3 | 4.9, 2.6, 8.3 | 1.14 (1.14 to 1.27) | 5.35 | | | |
| Reads held | 5.9, 4.1, 9.8 | 1.11 (1.08 to 1.17) | 5.08 | | | |
| Beat of 8 | | | | 10.0, 3.6, 16.1 | 0.96 (0.93 to 0.98) | 0.49 |

A beat of 3 meets the aim for the edit, but was dearer in two runs of three, and adds packets, which bound a large cluster. So it is 4.

## Old and new in turn

The night again, for 20 s after 48 s of warm-up, with two clusters side by side. The cost is that of the whole processes, of which the compilers still took 160 to 200 µs. Packets are those that nodes receive. All checks passed, and nothing was refused.

| | Median edit | Median read | Edit p99 | µs a commit | Without the compilers | Packets |
| --- | --- | --- | --- | --- | --- | --- |
| Old, first cluster | 8.9; 9.1; 9.0 | 5.7; 5.8; 5.7 | 25; 25; 34 | 578; 576; 578 | 419; 410; 410 | 3.10; 3.16; 3.01 |
| Old, second cluster | 9.0; 9.2; 8.9 | 5.7; 5.8; 5.7 | 29; 36; 35 | 644; 636; 575 | 470; 440; 413 | 3.17; 3.09; 3.06 |
| **New**, second cluster | 5.6; 5.8; 5.6 | 2.8; 2.9; 2.9 | 30; 22; 51 | 607; 616; 606 | 443; 447; 438 | 3.27; 3.28; 3.26 |
| New with the beat's own commits, first cluster | 5.4; 5.6; 5.6 | 2.8; 2.9; 2.8 | 30; 19; 22 | 584; 613; 618 | 424; 448; 442 | 3.37; 3.48; 3.34 |

By the medians the new code costs 5% more, and 6% more packets. That lies within the old code's range, so the switches' 10 to 15% on the lanes is the better figure. The read meets its aim, and the edit misses it by 0.6 ms.

The last row is the commit "Propose a tick's commits on its own beat". A shard with no commit waiting has no timer set, so the commits that a tick reads wait for the next beat. I took that for the missing millisecond.
It was 0.2 ms at most, for 2 to 6% more packets, and was taken back.

## Waiting clients: no gain

Their lanes do not gather, so none of the above reaches them. Sixteen made 10,179; 8,940 and 9,396 commits a second before, and 10,146; 8,165 and 9,256 after, in periods of 6 s. These switches were tried, in three runs:

| | Commits a second | Cost | Segments |
| --- | --- | --- | --- |
| As it is | 10,772 | 373 µs | 6.9 |
| Both followers get each entry at once | 11,390, but 8% slower in the first run | 1.37 | 11.7 |
| The entry is proposed last in its turn | 10,922 | 0.99 | 7.0 |
| One entry in flight; two | 9,848; 10,600 | 0.99; 1.02 | 6.8; 7.3 |

None was kept.

## Wrong guesses, and what is open

- I expected waking to be nearly free. It costs most where every lane both leads and follows and batches are small: `packed.json` at 5,000 commits a second is 38% dearer. At ten times the rate it is 5%.
- A finished sync by itself gains almost nothing, since the acknowledgement still waits. But with the long tick it is needed: without it the heavy load is slower than before.
- Not measured: real distance between nodes, the highest rate, and a lane that only reads. There a request now waits up to 4 ms for a tick, not 2, as does the answer to a miss when no commit wakes the lane.

## What was added

- **A leader's own sync wakes nobody** (`LogSync`). It nearly always ends before a follower's acknowledgement comes, so the turn that reads the acknowledgement notices it. It wakes the lane only if it is the last thing that a commit lacks, or if another sync is due.
- **A lane that is filling doubles its beat**, from 70% of its time until it is below 45%. Time that a lane oversleeps counts as work, so a host that withholds its core lengthens the beat too.
- **So does a lane whose callers are pipelined.** With 24 forks to a lane, a beat of 4 ms means four times the entries and syncs of 0.5.0. Callers that block keep the short beat, since their pace depends on it.
  At first pipelined callers kept it too, unless replication took over 4 ms (adfe5c85). But that made a commit on one machine dearer than in 0.5.0, and cost is a limit of the whole test where the median is not. So the benchmark's pipelined edits no longer aim at 5 ms.
  A tenth of the whole test, with adfe5c85's rule, cost 350 µs a commit on the leaders, against 252. Their sync threads woke 622 times a second, just as those of 0.5.0 did, so they were mostly on the long beat already, and the rise is that of half the packing.

`paced-night.json`'s form ran once on each build, in turn: 9 nodes on 8 cores of a busy machine, 45 forks, 3,078 commits a second, 0.75 new forks a second, no collection, and 13 s after 50 of warm-up.
The new build also has half the packing and fast takeover.

| | Median | p99 | On pace | µs a commit, without the compilers |
| --- | --- | --- | --- | --- |
| 0.5.0, on one leader | 7.3, 2.0, 12.4 | 26, 12, 34 | All | 528 |
| d8aa6eff, on two | 5.5, 2.7, 10.1 | 19, 12, 28 | All | 664 |

So the edit misses its 5 ms by half a millisecond. A blocking read was never held, and is now slower, since the tick is longer.

The price is highest where entries are smallest. `packed.json` at 2,500 commits a second ran once on three nodes, beside 0.5.0, for 120 s. The lanes went from 213 to 321 µs a commit and the syncs from 32 to 62.
Half the packing and twice the beat make that three times the entries. That was with the short beat for pipelined callers.

With the long beat for them (9bd0552b), the same workload ran once on each build, side by side, on a busy machine. All checks passed. The new build had three leaders, and the old one two.

| | Median | p99 | µs a commit, without the compilers | TCP segments a second |
| --- | --- | --- | --- | --- |
| 0.5.0 | 10.6, 7.0, 14.8 | 58, 48, 72 | 460 | 28,670 |
| 9bd0552b | 12.5, 4.9, 20.9 | 59, 31, 81 | 469 | 23,498 |

So the cost is level again. An edit is 2 ms slower and a strong transaction 6, perhaps because the tick is now as long as the beat. One run cannot tell that from noise.
A tick of 4 ms under the long beat ran twice beside it, while the machine was overloaded. The median edit was 16.5 against 14.8 ms, and then 76 against 119. That shows nothing, so it was not kept. It is worth timing on a quiet machine.
