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

Pre-votes came one of three ways, and each cost a tick or more:

- The first to ask was refused, since the other had no verdict yet. Now each asks at its own verdict.
- The second had the shorter log, and the first was still waiting. Now that makes the first ask again.
- Both asked at once, and split the vote. Now the later in the list of voters gives way as it grants.

I had planned a fixed order with a delay for the second. It would have put that delay into half of all takeovers, since the follower with the longer log must win whatever its place.

## Against storms

| Trouble | What holds | In `TakeoverTest` |
| --- | --- | --- |
| A leader with a backlog | It answers probes before each turn, ahead of its queue | `SlowNodesTest`, and `ContainmentTest` at thrice the capacity, lose no leader |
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
- At first only calls to the presumed leader were watched. One read in each freeze still took 717 to 778 ms. The likely cause was a read that chose the frozen node while no leader was known. Now any read leaves a replica that has answered nothing for 80 ms.
- A decision waits up to 250 ms for an entry, and is lost with its leader. If that was the gateway too, readers waited 1,160 to 1,380 ms for the recovery, on 8 of 8 seeds. A new leader now settles the small prepares that it inherits at once.
- Both clients ping after twice their usual answer time, and leave after as long again, 45 ms in all at least. Only calls that are cheap to repeat move. An open transaction outside `run` stays, since a stall of 50 ms would otherwise become an error.
- Clients first stayed for 5 s after a node had reported a queue. A takeover often leaves one, so the next stall then took the old 0.8 s: 670 edits in one freeze. It is now 0.3 s.

## Warm successors

One weak transaction in 256 goes to each of two followers.
