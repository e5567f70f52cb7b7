# When and how an overloaded lane is relieved

> Partly replaced. A lane now has 24 forks, and a slowed lane helps itself: see [slow-leaders.md](slow-leaders.md).

## The problem

On 600 nodes the busiest machine had twice the median's packets. In the 160 s before the load ended, the steward made about 45 splits, 75 handovers and 35 copies, and it never came to rest.
The worst p99s, of over a second, followed 16 handovers within five seconds. Its log showed three faults:

- A machine that seemed starved for half a second handed its forks away. The successor had a cold cache, cold code and no connections.
- A split fell at the median commit. So a fork with two thirds of a lane's commits was divided, although it would have fitted a lane alone.
- Receivers were chosen by their lanes, whatever else their machines did.

`HotForksTest` plays 60 simulated nodes on 12 machines from a standing start, with three forks as busy as the first few of 3,000. At first its p99 was 5 s, which was the harness:
the simulated client did not follow a divided fork's leaders, as the Java client does.

## What was tried

Each row adds to the one above. One seed each. From the fourth row on, the image of entities was also there.

| Variant | Edit p99 in ms, 15 to 30 s in | Later |
| --- | --- | --- |
| The old steward | 24 to 41 | 103 to 262, from 35 s to the end |
| Patience by cause, and a fork sheds its neighbours first | 29 to 169 | 82 to 239 |
| A split needs a replica with room, and the larger part stays where it is | 32 to 55 | 25 to 42 |
| 48 forks on a lane, and no machine is made busier than the giver's | | 209 |
| **Instead, no machine leads more than the mean while one leads nothing** (two seeds) | 27 and 34 | 29 to 36 |

**Wrong guess: a split never hurts.** In a copyset whose three lanes are full, it only gives one of them a second log. Lanes at 85% had a p99 of 25 ms until they were helped.

**Wrong guess: lanes' time measures a machine.** Two lanes at 60% fit its cores, but their clients' packets filled its network card. It was then marked late, and gave up everything at once.
Commits that a machine leads predict its packets better.

## Patience

One timer cannot serve both a hot fork, whose backlog grows, and a burst or a cold start, which pass. The other lanes tell them apart.
With 25 s for an overload that most lanes share, a burst of 10 s splits nothing, and a commit costs 475 µs after it and 472 before. It had cost 14% more.
The price is that a load which has grown for good on all lanes waits 25 s instead of 8.

An overload used to need eight overloaded seconds in a row. A lane at 78 ± 6% was so helped by chance, or never. Calm seconds now only wear the count down.

## Forks on a lane

On a quiet machine, a lane of 80 forks costs 128 µs a commit and one of 36 costs 168, before misses. But 80 keep it 55% busy there, and the virtual machines' cores are slower.
Every lane that has to be split during the night costs more than it saved. So the number rose only from 40 to 48, with which 90 forks need two lanes.

## Machines that are late, or lose packets

In the round in which a node was marked late, the balancer still took it for ready, saw that it led nothing, and gave it nine leaderships. That is part of why recovery took nearly all of its 10 s.

A loss of 5% delays too few surveys to be noticed, and left the strong p99 at 51 to 110 ms. Nodes now report their kernels' retransmissions.

## Stolen time

A second run on 600 nodes, still with the old steward, showed where its many handovers came from. Other tenants took 30 to 55% of two machines' processor time throughout, and over 25% of
some twenty others' for 10 to 60 s at a time. The two held parts of the image, and were never marked late, since a survey needs little time. Nodes now report stolen time, smoothed over five seconds.

That run also copied a part of the busiest fork away, copied it back a minute later since it seemed to fit, and split it again. No part is now copied back within 30 s of any overload.

The bounds come from that run's samples. Neither rule had run across machines when this was written.

## What stays

It is one loop over lanes with one list of remedies, but evenness and the gathering of parts keep their own loops, and the package has grown rather than shrunk.
Forks are still placed before their load is known, so the first 15 s of a night are slow for the hottest few and their neighbours.
