# When a lane gathers its work

This replaces the trial of [batching.md](batching.md). The beat and the ticks have [changed since](short-waits.md).

## The problem

A lane cannot tell from its counts whether its clients would send more if it answered sooner. `Linger` found out by doing the opposite for 0.1 s in every 2.4 s. Its test forgave a loss of
30 to 40%, and lanes that disagreed cancelled each other's trials, so 16 waiting clients were held to one commit for each beat. It also gathered only log entries: the lane still woke for every
packet, 2,000 to 3,200 times a second on a packed leader.

## Options

| Option | Verdict |
| --- | --- |
| A better trial | Not built. Any trial slows waiting clients while it runs, and lanes that share a client must agree |
| Infer it from each session's timing | Not built. A lane that wakes on a tick sees arrivals only on that tick, which hides the very gap that would tell |
| Any blocking call is urgent | Rejected from the benchmark's own checks, which make 40 short runs of blocking calls a second. They would keep the packed lanes from gathering for much of the time |
| The client says whether it is in a loop | Kept |

The first rule, since [replaced](#blocking-callers), was this. The client knows exactly: when an answer arrives it can see whether the thread that asked is blocked, and when that thread calls again. Eight such calls in a row, each within 20 ms, are a loop. A transaction that is
begun in a callback is one too. A client that says nothing is taken to be waiting, so one that is not ours is never slowed, and only costs more.

With that known, one rule (`Pace`) decides both the lane's wake-ups and its log entries. Calls between nodes carry the caller's state, so a node that serves inherited reads for packed leaders also wakes on a tick, and stops
doing so for a waiting client. Only a lane's own clients set that state. If it were passed on again, two lanes would keep each other hurried for ever. The cluster's own jobs are neutral, or a sync would be slowed by a beat that it had started itself.

A packed leader's lane went from 2,000 to 3,200 wake-ups a second to 620 to 1,200. [roofline.md](../measurements/roofline.md) has the costs.

## The tick

With a tick of 2 ms on every lane, three nodes had a median edit of 11 to 14 ms, where it had been 6 to 10. There every lane both leads and follows, so an entry waited for a tick at each of its steps. A lane that follows a busy leader therefore ticks every millisecond.

## Blocking callers

A scenario makes a blocking call every 7 ms on average, so by the rule above it was in a loop, and one such request stopped its lane from gathering for 20 ms. With real programs no lane would ever have gathered.

Two things changed. A thread is hurried only while three in four of its calls follow the last answer within 1 ms. And a lane gathers while most of its requests are patient.
A plain majority has a trap: on the beat a waiting caller sends a fraction of what it would, and so stays in the minority. While a lane gathers, it therefore counts each hurried request four times.
Later requests of a transaction that was begun in a callback are hurried too, or such a loop would outvote itself.
The price is that one tight loop on a lane which others keep busy goes at the pace of the beat.

## Trials with flat sessions

The switches were turned every 5 s in the same warm processes, on a virtual machine of 32 EPYC cores, with TLS to the clients. Each figure is the median of 3 to 12 turns in one run. Costs are µs a commit on
the lanes and the log's sync threads of all nodes. Clusters that ran side by side shared the disk. The night had 18 nodes, on a host so busy that like turns differed by about 5%.

| `packed.json` with `blocking`, beat of 4 ms | µs | Edit p50, ms |
| --- | --- | --- |
| Any hurried request stops the gathering, and a pause of 20 ms is a loop | 385 | 2.0 |
| **The new rules**, before the weight of four | 186 | 5.9 |
| Without `blocking`, side by side | 181 | 5.9 |

| Beat, tick, a follower's tick | `packed.json`: µs | Edit p50 | The night: µs | Edit p50 |
| --- | --- | --- | --- | --- |
| 4, 2, 1 | 181 | 5.9 | 671 | 8.8 |
| 8, 2, 1 | 158 | 8.2 | 584 | 10.9 |
| 8, 2, 2 | 158 | 8.2 | 536 | 13.0 |
| 8, 4, 4, with a lazier third replica | 148 | 10.7 | | |

The median edit is to stay within 10 ms. In the night it also waits for an inherited page, so the beat is 6 ms, between the first two rows, and the ticks stay. It has [since become 8 ms](fewer-events.md).

None of these gained more than the noise:

| Trial, with a beat of 8 ms | `packed.json`, against 156 to 158 | The night, against 584 |
| --- | --- | --- |
| The third replica is fed every 30 entries, not 6 | 156 | 554 |
| A lane that gathers never blocks in epoll, so it wakes exactly once a tick | 160, with the next row | 553 |
| A wait for a lock does not stop the gathering | | 555 |
| A follower counts as late after 25 ms, not 10 | | 567 |
| The lane syncs the log itself | 161 | 547 |

Each seems to gain 5% in the night, but four of them together gained under 3% (536 to 522), so it is the 584 that was high.

## A lane that syncs by itself

Commits a second of waiting clients on `mix.json`, measured in the same way:

| Who syncs | 1 client, two runs | 16 | 128 |
| --- | --- | --- | --- |
| **The log's thread** | 712; 740 | 8,550 | 33,700 |
| A follower's lane | 766 | 7,430 | 32,700 |
| Every lane | 784; 843 | 6,010 | 26,900 |
| A lane at which nothing has queued behind a sync for 2 ms | 734 | 7,440 | 35,500 |
| The log's thread, and lanes poll for 0.1 or 0.3 ms before they sleep | 577 | 9,590 | |

One client gains 10 to 14%, and 16 lose up to 30%, since reads wait behind the disk. The rule that was meant to tell the two apart did not. And a disk that hangs would stop the lane's reads and heartbeats, so it was left out.
Polling made one client slower, against expectation, and cost 16 clients a third more processor time for an eighth more commits. It was left out too.
