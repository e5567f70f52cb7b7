# Taking over from a silent leader

## The problem

A stall of a fork's leader stopped all its work. Followers stood after 0.9 s, the successor then waited out a ceiling of 0.25 to 1.5 s, calls between nodes waited out their 0.7 s, and clients left after 0.8 s.
On `noisy-night`, short stalls of every node set the p99, and a freeze, a kill or a power cut gave calls of seconds. An earlier prototype showed that 40 ms are enough, and had not been through the simulation.

No read rests on a lease of the leader: a strong read takes a round of heartbeats, and any other promise is covered by a ceiling in a majority's logs. So every timer here can cost an election, and none an answer.

## How followers notice

| Option | |
| --- | --- |
| Shorter heartbeats and timeouts | Ten times the packets of 4,096 idle shards |
| The leader announces its pace, and its end | It needs a field in the fixed layouts, and a message whenever a stream pauses or thrift turns to the other follower. The follower that thrift starves has no pace to miss, and its vote is needed. It gives no round trip, and does nothing for quiet shards |
| **A follower that misses a message probes the leader** | A stream's end costs one probe. The same probe serves a caller's prompt, and measures the round trip. It costs one round trip more than an announced pace |

The detector is one for each lane and peer, so a lane with many groups probes once. A stream is watched from 80 messages a second; its next message is overdue after the usual gap and four deviations, and 14 ms at least.
The timer is one that the lane drops unseen, so it causes no wake-up. The follower that misses the stream has the others probe too. Their verdicts thus come together, and each rests on its own evidence.
That message goes over the connection for entries, and is sent once a second anyway, so the successor's first entry needs no handshake.

By the code, pre-votes could go wrong in three ways, and each would cost a tick or more:

- The first to ask was refused, since the other had no verdict yet. Now each asks at its own verdict.
- The second had the shorter log, and the first was still waiting. Now that makes the first ask again.
- Both asked at once, and split the vote. Now the later in the list of voters gives way as it grants.

I had planned a fixed order with a delay for the second. It would have put that delay into half of all takeovers, since the follower with the longer log must win whatever its place.

## Against storms

| Trouble | What holds | In `TakeoverTest` |
| --- | --- | --- |
| A leader with a backlog | It answers probes before each turn, ahead of its queue | `SlowNodesTest`, and `ContainmentTest` at thrice the capacity, mostly lose no leader. The second loses two or three on 2 of 8 seeds; whether to a probe or to a timeout was not traced |
| A slow network | The patience is three times the upper quartile of 16 round trips. A late echo calls the candidate back | No election at 80 ms with jitter of 60 |
| A follower's own stall | It waits in steps of 4 ms, each of which counts for 8 at most | None, also when both stall |
| One broken link | The other follower refuses | None |
| Every leader stalls in turn | The patience doubles with each takeover, and halves every 4 s | At most 16 in 40 stalls |
| Machines that lose 40% of their time | A lane that was late for 4 of 32 heartbeats votes at once, but stands only after 0.4 s | None from a steady leader; under 4 in 10 s if all are robbed |

A mean and deviation, as TCP keeps them, would let one real stall of 300 ms blind the detector to the next. The quartile ignores three in 16.

My first version answered probes where packets arrive. The simulation delivers those to a paused process too, so nobody was ever missed. The answer now comes from the member's own lane, which is also right when only that thread stalls.

## Ceilings

A ceiling now leads by four usual gaps between entries, from 45 to 200 ms, and a term begins with the shortest. An idle shard's was 1.5 s. The price is that a strong read of a shard that has been idle for 200 ms waits for an entry.

For resting shards, the node's stored ceiling still leads by up to 1.5 s, so it is synced no more often. But a vote carries only what the voter has *reported*, unless it has restarted. So a follower reports 225 ms, and stops raising that while it doubts the leader.
With 265 ms, which covers the whole gap to the next report, one seed in ten had a call of 347 ms. A weak read that needs a stamp in the uncovered tenth of the time wakes its shard.

A quiet shard's successor has those 200 ms to wait. An election after 70 ms would gain nothing, and most stalls are over by then. So a caller's prompt acts only 100 ms after the verdict.

## Calls

- A node's late call starts the usual search for the leader. A follower that is asked probes, so the prompt needed no new message. The call is failed once another leader is confirmed, as its timeout would fail it.
- At first only calls to the presumed leader were watched. One read in each freeze still took 717 to 778 ms. The likely cause was a read that chose the frozen node while no leader was known. Now a read leaves a replica that has answered nothing for 80 ms.
- Watching pooled reads too fed a jam. On seed 3 of `aMachineWithPackedLeadersFreezes`, a burst of hedges filled a machine's card of 8,000 packets a second, the late reads caused 500 questions a second, and the edit p99 was 215 ms. They are left to their hedges.
  That seed still fails, with 75 ms in another period, so the test stays marked. The successor's machine leads three packed shards, at 75% of its cores and 70% of its card, and nothing moves one away. Before that change 7 of 8 seeds passed.
- A decision waits up to 250 ms for an entry, and is lost with its leader. If that was the gateway too, readers waited 1,160 to 1,380 ms for the recovery, on 8 of 8 seeds. A new leader now settles the small prepares that it inherits at once.
- Both clients ping after twice their usual answer time, and leave after as long again, 45 ms in all at least. Only calls that are cheap to repeat move. An open transaction outside `run` stays, since a stall of 50 ms would otherwise become an error.
- Clients first stayed for 5 s after a node had reported a queue. A takeover often leaves one, so the next stall then took the old 0.8 s: 670 edits in one freeze. It is now 0.3 s.

## Warm successors

The Java client sends one weak transaction in 256 ([now 1,024](once-a-beat.md)) to each of two followers, on the leader's lane. That opens the connections and loads the classes. I expected it to do for the compilers too, and it does not.
A follower's first spell as leader costs it twice the processor time, spread evenly over the commit and read paths, with 1.6 s of compiling in 2 s. Where the leader's lane was half full, the successor's is full, and calls take 0.5 to 1.5 s. Its later takeovers are quick.

A share of one in 32 worked in the prototype. It would put 6% of all calls on the followers' machines, whose stalls would then set the p99, so I left it. The Python client sends none: each connection takes two threads.
What does warm a follower is the rehearsal of `branch prepare`, for 100 forks or more.

## Results

`noisy-night` on 9 nodes. Triples are edit / read / strong, in ms. Nothing was refused in any of these runs, and all checks passed.

**Cold followers.** The same build with the takeover switched off and on, three seeds in turn, after 28 s of warm-up. Three clusters shared 32 virtual cores and were short of processor time. The four faults followed each other within 38 s, so in the last two the successor had itself just restarted.
"Off" has no probes, no overdue calls, a ceiling of 250 ms, and a client that neither leaves nor warms.

| | Edit p99, off | On | Slowest call, off | On | Gap, off | On |
| --- | --- | --- | --- | --- | --- | --- |
| `none` | 21 to 34 | 21 to 34 | 68 to 123 | 58 to 213 | 47 to 114 | 48 to 169 |
| `stalls` | 93 to 162 | **164 to 319** | 301 to 387 | **627 to 737** | 296 to 337 | 187 to 408 |
| `freeze` | 1,655 to 2,015 | 311 to 358 | 2,212 to 2,769 | 565 to 799 | 636 to 1,002 | 289 to 354 |
| `restart` | 171 to 1,401 | 112 to 389 | 1,384 to 1,737 | 606 to 676 | 247 to 707 | 231 to 513 |
| `power-cut` | 1,425 to 1,868 | 1,057 to 1,130 | 1,991 to 2,916 | 1,655 to 3,408 | 589 to 908 | 813 to 1,011 |
| `kill` | 1,028 to 1,212 | 190 to 1,507 | 1,655 to 2,261 | 350 to 2,277 | 399 to 690 | 225 to 877 |

So while followers are cold, a takeover costs more than the short stall that it ends. In `none` a commit cost 743 to 860 µs off, and 818 to 904 on: the medians differ by 5%, with or without the compilers.

**Warm followers.** Single runs on a busy host.

| | p99 | Slowest | Gap |
| --- | --- | --- | --- |
| 100 forks, so the nodes had rehearsed: `none` | 28/17/44 | 93/49/65 | 93 |
| `stalls` | 69/32/113 | 350/198/315 | 272 |
| `freeze` | 48/25/104 | 165/138/171 | 162 |
| `power-cut` | 36/21/50 | 193/127/204 | 189 |
| 45 forks, after 40 s of stalls, logs in memory: `freeze` | 23/16/29 | 125/95/104 | 93 |
| `kill` | 20/15/56 | 124/105/118 | 94 |

Release 0.5.0's code had 118/95/123 in `stalls` on that host, calls of 2.0 s in `freeze`, and 16,209 refusals in `power-cut`. The parts were not measured one by one, except in the simulation as told above.

## Cold followers ask for work

Six variants ran on a quiet machine, three seeds each, after 40 s of warm-up. The figures are the ranges of the p99s over 33 s of `stalls`, and the slowest edit of a `freeze` that followed.

| Variant | Edit | Read | Strong | `freeze` |
| --- | --- | --- | --- | --- |
| One transaction in 256 | 159 to 340 | 77 to 155 | 239 to 379 | 108 to 733 |
| Followers wait 300 ms | 138 to 156 | 31 to 77 | 122 to 165 | 733 to 844 |
| So do the clients | 90 to 130 | 60 to 89 | 109 to 146 | 844 to 1,073 |
| One in 32 | 61 to 111 | 32 to 44 | 79 to 178 | 97 to 223 |
| One in 8 | 57 to 77 | 26 to 38 | 79 to 109 | 116 to 208 |
| One in 16, with half the patience | 51 to 96 | 27 to 42 | 72 to 135 | 99 to 164 |

Waiting only brings back the old figures. Traffic removes the cause, and its price in the tail need not be paid for long. So a node that has not rehearsed tells its clients that it is cold, while the cluster is busy and until the lane has had 10,000 transactions.
The Java client then sends it one in 16. One run of that had 61, 33 and 87 ms. Less patience gained nothing clear. A rehearsal under load would cost a follower 55 core-seconds or more, and would leave its caches empty.

Three seeds in turn on that machine, before this and with it. The second build also has a cheaper lane and [gentler marks](pacer.md#the-first-second-of-a-mark). Nothing was refused.

| Period | Edit p99 before | After | Read, after | Strong, after | Slowest call, after | Gap, after |
| --- | --- | --- | --- | --- | --- | --- |
| `stalls` | 229 to 688 | 61 to 75 | 30 to 40 | 102 to 163 | 258 to 741 | 160 to 396 |
| `freeze`, after those | 31 to 189 | 21 to 26 | 18 to 21 | 36 to 59 | 136 to 250 | 42 to 102 |
| `limp`, from 2 s on | 24 to 41 | 22 to 24 | 17 to 18 | 37 to 38 | 76 to 229 | 46 to 119 |
| `kill` | 40 to 289 | 31 to 42 | 21 to 30 | 80 to 134 | 191 to 291 | 116 to 145 |
| 120 forks a second | 54 to 96 | 34 to 45 | 24 to 28 | 56 to 79 | 175 to 377 | 104 to 294 |

**The warming is not free.** In the calm seconds 40 to 50 of a load, six runs cost 762 to 818 µs a commit against 590 to 704, of which the compilers had 80 more. Two of the six had an edit p99 of 45 and 167 ms there, where the worst had been 35; I did not trace them.
Nodes that have rehearsed pay none of this.

## What stands in the way

- **Cold code** where all clients are in Python, and in a busy leader's first half minute.
- **The p99 under stalls.** A takeover takes 40 ms to notice, and 50 to elect, resolve and commit again. So about 100 edits are over 50 ms each time, which with two busy leaders is 0.7% already. Less patience would take pauses of the collector for stalls.
- **The leadership goes back** to the preferred node after 3 s, unless the placement controller adopts the successor.
- The catalog still waits 0.9 s. A gateway that freezes between its prepares and its decision, and leads none of their shards, holds their locks for a second unless its client resolves the commit.
