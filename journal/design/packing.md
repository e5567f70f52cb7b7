# Packing forks, and copysets

> Partly replaced. A lane now has 40 quotas, not 64, and the steward's remedies have another order: see [overload.md](overload.md#placement).

## The problem

At the customer's 342 commits a second for each node, nearly every commit had a log entry, two frames and three syncs to itself,
and cost about ten times what it does on saturated nodes. Forks were dealt out evenly, and the balancer undid any unevenness,
since it acted on a node's distance from the mean. Followers were the least used nodes, so each node had many peers.

## Placing forks that have no load yet

| Option | Verdict |
| --- | --- |
| By measured load | A night's forks are all idle when they are made, so they would land on one lane. Not built |
| By the number of branches on a shard | Yesterday's idle and deleted forks count, and the holes that they leave scatter tonight's. Counting only young ones scans every deleted row of a day's churn. Not built |
| A cursor that moves on every 64 forks | Churn walks it over all nodes, and concurrent forks read the same old value. Not built |
| A catalog row for each of a lane's 64 quotas | Chosen. The rows are the count, the age and the guard at once |

Concurrent forks that want the same quota conflict, and each conflict doubles the number of quotas to draw from. That errs towards
spreading: in the simulation, 300 single forks made at one moment overbooked no lane, but took ten lanes where one call takes five.

64 is the customer's 68 commits a second for each fork, times what should leave a lane room. No other number was measured.

**Who leads.** One node of each set is filled first. Three leaders would use a third as many nodes, but the cost follows the commits
for each leader, not the nodes. With one, a survivor can do exactly what the dead leader did, and a split has two idle lanes to go to
without a copy. This was reasoned, not timed.

## When to spread

The signal is the share of its time in which a lane had work. The first version acted on 70% for three seconds, and added up shares linearly.
**Both were wrong.** On six cold nodes at 2,052 commits a second, it split the one packed shard twice in 15 s and moved a part to the other
set for good. The three leaders then used 32 to 40% of a core each on their lanes, where one cold leader had used 57% for all of it: a lane's time
is far from linear in its load, and a JVM's first seconds say nothing. Now a lane is overloaded at 90% for eight seconds, or one second if it serves
10,000 requests a second. Joining work is reckoned at half, and split parts return to one leader, across sets too, with a doubling wait against flapping.

Trying a handover on all of a lane's shards before any split was also wrong: in the simulation it spent its turns on small shards of `main`.

## Measured

`night.json` on 6 nodes that share 5 cores, 2,052 commits a second, 30 forks, 60,000 entities of 500 bytes, no collection and no sync, 20 s after a warm-up
of 30. The JIT compiler is included, and was still a fifth to a half of the time. *Spread* is the same build with no quotas. One run each, beside other work on
the machine's other cores.

| Version | Layout | Commits per core-second | Edit p50, p99, ms | Strong p99, ms |
| --- | --- | --- | --- | --- |
| First thresholds | Spread | 498 | 4.5, 62 | 95 |
| | Packed, then spread over three leaders | 618 | 2.5, 20 | 31 |
| | The same, and the busiest node killed: no error, longest gap 96 ms | 740 | 2.9, 24 | 29 |
| Final | Spread | 618 | 2.5, 25 | 32 |
| | Packed: it stayed on one leader | 1,136 | 2.0, 16 | 21 |
| | The same, and the busiest node killed: **703 errors**, longest gap 548 ms | 764 | 4.2, 578 | 1,212 |

An earlier run with collection on and a warm-up of 15 s saturated the five cores: 412 per core-second, a p99 of 934 ms and 164 refusals.

## Copysets

Sets are recorded, since a layout derived from the shards' members can get stuck half way. A set is three to five nodes, not always three, so that
any number of nodes carries even shares. A shard's set is its preferred leader's. So a move between sets needs no record of its own, and it relieves after the first copy of three.

A cluster of seven nodes from the last release regrouped within 6 s of its first round, and copied 18 of its 42 almost empty replicas.

## What it costs

| Case | Cost |
| --- | --- |
| Failover | One death stops up to 64 forks for an election, not five. Most deaths stop none. The successor has never compiled the code of leading: see the errors above, whose cause was not established |
| Repair | A dead node's replicas are copied from two nodes to three, instead of from and to many, so that takes longer. Not timed |
| Disks | A night's writes fall on 141 of 600 nodes. Busy shards move only from a disk that is 80% full; quiet ones are evened afterwards |
| One very hot fork | It shares its lane with up to 63 others until the first split, a second or two after it saturates the lane. In the simulation it reached three leaders within 10 s on three seeds of three. Not timed on real nodes |
| Uniform load on many forks | Beyond 64 forks a lane, the layout is the even one of before. A few forks that each want a lane now wait for splits. Not timed |
| `main` alone | It is laid out as before, but a busy shard is split only at 90% of its lane, not a quarter above the mean. Not timed |

## Idle nodes

A profile of three idle nodes with 35 replicas each was flat: about 160 wake-ups a second, and no job over 8%. Leaders now look again only at groups that are out of order,
and sizes are cached. Running periodic jobs on multiples of their period was built and taken out again: with it, two seeds of the campaign with wild clocks showed a
merge after a restore that missed conflicts, and the cause is not known. The figures for idle nodes below, and those of the final thresholds above, include it.
Polling the clock a quarter as often outside its panel took the simulation's median node
from 8.6 frames a second to 4.7, but leaves a node with a wrong time for longer, and was dropped. With sockets on the lanes as well, wake-ups fell to about 97 a second.

An idle node still uses 0.7 to 0.8% of a core without the compiler, and the steward 1.3%, after 90 s with `-XX:CompileThresholdScaling=0.02` in place of a long
warm-up, on cores that were shared. With the default thresholds and 30 s it is 1.7%. The compiler added 1 to 3% in both. The goal of 0.7% is **not met**; what is left is mostly the logs' ticks and heartbeats.

## Slow nodes

The survey's round trip, less the time that the report took, is compared with the other nodes'. It costs no message. It sees a late network, but not a slow
disk, nor a loss that spares most surveys, nor a relay's own lateness. A steward cannot see its own either, so when all others turn late at once it hands over the catalog.
