# When a lane gathers its work

This replaces the trial of [batching.md](batching.md).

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

The client knows exactly: when an answer arrives it can see whether the thread that asked is blocked, and when that thread calls again. Eight such calls in a row, each within 20 ms, are a loop. A transaction that is
begun in a callback is one too. A client that says nothing is taken to be waiting, so one that is not ours is never slowed, and only costs more.

With that known, one rule (`Pace`) decides both the lane's wake-ups and its log entries. Calls between nodes carry the caller's state, so a node that serves inherited reads for packed leaders also wakes on a tick, and stops
doing so for a waiting client. Only a lane's own clients set that state. If it were passed on again, two lanes would keep each other hurried for ever. The cluster's own jobs are neutral, or a sync would be slowed by a beat that it had started itself.

A packed leader's lane went from 2,000 to 3,200 wake-ups a second to 620 to 1,200. [roofline.md](../measurements/roofline.md) has the costs.

## The tick

With a tick of 2 ms on every lane, three nodes had a median edit of 11 to 14 ms, where it had been 6 to 10. There every lane both leads and follows, so an entry waited for a tick at each of its steps. A lane that follows a busy leader therefore ticks every millisecond.
