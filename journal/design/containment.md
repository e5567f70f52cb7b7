# Trouble stays where it began

## The problem

On 600 nodes three machines collapsed together under twice the usual packets, and stayed down, with a quarter of all cores idle. The causes had been read from the code, and not shown.
The simulation could not show them, because nothing in it was shared or could fill up.

## Making it show

A `Machine` has cores, a network card and a disk, each a queue, and five nodes share one. `SimConnection` counts packets roughly as TCP makes them. Load and machines are a tenth of the real ones,
but timers are not scaled, so latencies and background traffic weigh more than they really do. The costs of a task and a wake-up are guesses that give about 410 µs and 9 packets for a commit.

My first large run measured the harness: all clients shared the script's lane, which ran out of virtual time.

The old code, on 30 nodes and one seed:

| Suspected cause | Finding |
| --- | --- |
| Callers add load to whoever is slow | Yes. A frozen copyset was sent 425 packets a second, and 346 when it was well. Commits cost twice as much meanwhile |
| Stuck work takes the places of other work | Yes, and it was the worst. Of the forks' operations that did not need the frozen set, 14% were refused, and the p99 of their edits was 18 s |
| Placement ignores machines | Yes, and not only for copysets. Of 12 full lanes on 12 machines, one machine got three and four got none. That could be what tipped real machines over; it is not shown |
| Relief spreads the work for good | In part. After a burst of 10 s a commit cost 9% more |

## What a node is sent

The rules are in [Architecture](../../docs/design/load.md#slow-and-silent-peers). These options were thought through and not built:

| Option | Why not |
| --- | --- |
| A small fixed window for each peer | Among 600 nodes a pair has 0.1 reads under way, and on three nodes thousands. No size suits both |
| A window over all calls | Calls that wait for a lock would keep out the commit that frees it. Commits have `ShardWindows` |
| Refuse all work for a stuck shard at once | A script or a merge would fail on a restart of five seconds that it now waits out |
| Refuse it as plainly unavailable | Clients take that to other nodes, which have cold caches and the same stuck shard. Retries after an overload have a budget |
| Send a commit to the last known leader, however long ago it was heard | A commit cannot be repeated, so behind a cut each would end as an unknown outcome and leave prepares on its other shards. One question to that node is cheaper |
| Announce leaders to all nodes | Each election would cost 600 messages, mostly to nodes that never call that shard |
| A back-off for dials in the transport | Frames cause dials, so the budget for probes already bounds those for shards |

A read that timed out behind a lock used to mark its whole node as silent. Now that takes a lost connection, or half a second without any answer.

The new router alone, with placement unchanged:

| Simulated, 30 nodes, one seed | Before | After |
| --- | --- | --- |
| Packets a second to a frozen copyset, which usually gets 350 | 425 | 34 |
| Edit p99 of the forks' work that does not need it; refused | 18 s; 7,307 | 33 ms; 0 |
| µs a commit meanwhile; 10 s afterwards | 828; 478 | 444; 392 |
| A machine with a third of its packets: edit p99 from 10 s in | Never recovered | 23 ms |
| A machine with cores a third as fast: refused from 10 s in | 596 | 51 |

Of the calls that still go to a frozen set, nearly half are questions about leaders, and a fifth the reads from before it was known to be silent. The budget does not cover surveys, the catalog or the clock.

On real processes the gain is smaller. These are single runs of 9 nodes and their clients on 4 shared cores, at 720 commits a second, with one copyset of three frozen for 30 s. The newer build has other changes too.

| | 0.3.2 | ccd537bd |
| --- | --- | --- |
| Packets a second to the set, before; frozen | 1,083; 568 | 1,086; 227 |
| Other shards that lagged over 5 s | 1 | 0 |
| Share of the commits that went on; refused in 20 s | 73%; 4,277 | 74%; 6,041 |
| Worst p99 before; from 10 s after, ms | 123; 81 | 120; 83 |

## Placement

Full lanes now go to the machine with the least work, and the copysets of one machine lie on up to ten others instead of two. By arithmetic, two dead machines of 120 then share a set
in 8% of cases instead of 2%, but share one set instead of five. The expected number of stuck shards is the same, and a failover's load is spread five times as wide. Neither change was timed by itself.

A lane that waits for a core looks as busy as one with too much work. Nodes now also report the processor time that their lanes got. With a third of its processor time withheld, a simulated machine
lost its packed leaders within 3 s, nothing was refused, and the edit p99 was 27 ms from then on. The bound of 1.5 for a starved machine is reasoned, and not fitted to real nodes.

**The first version thrashed on 600 real nodes:** about 600 copies and 330 handovers in five minutes, while the hot machines moved about. It allowed every remedy after half a second of starvation,
and I had dropped the pause in evening out after an overload. Now a starved machine only hands over forks, each shard once a minute, a shard with few commits is never copied for load, and the pause is back.
That correction has run only in the simulation, which had not shown the copies.

Three ways to hand over and three to move became one `Remedies`, and three timers one `Cooldowns`. It is not yet one score and one loop: evenness keeps its own. One cooldown for everything
would let a long repair copy hold up the handover from an overloaded lane.

## The successor's wait

A killed node delayed the slowest edit by 1.1 to 1.6 s. A successor waits out its predecessor's ceiling, which was 250 ms ahead after an entry with commands and 1.5 s after any other.
Each fork logs such another entry on every shard of `main`. Now a shard that has had commands within 1.5 s keeps the near ceiling. In `SuccessorTest` the first commit comes within 300 ms of the election,
where it took 1,175. The successor of an idle shard still waits.

## Three times the capacity

Under half of the capacity committed, and the steward handed leaders round. [Relief](relief.md) ended the second. The first had three causes:

| Cause | Change | Commits a second on cold nodes, whose capacity is 154 |
| --- | --- | --- |
| The simulated node paid a task for each request that it received, where a real one reads all that a socket has | On a `Machine`, requests gather until the lane reads them | |
| The queue stood at half of the timeout, so what was served had little time left | Once requests run out of time in it, it is cut to a second | 50 when saturated, with both |
| Reading and refusing for 45 sessions made the lane lag by itself, so it began only four transactions in a round | It begins one for each session that waits | 265 |

The test now passes, but it is kinder than it looks. It takes the capacity from the cost at half load, and full batches cost a third of that, so its warm nodes serve nearly all that is offered.

On real processes it does not hold yet. Three cold nodes on one core of a busy machine, which they shared with their compilers, committed 2,800 a second of 8,000 offered, and 1,900 of 24,000.
These are single runs of 30 s after 30 s of warm-up, and requests still waited until their timeouts.

The three windows had three rules for their sizes. That of `AddWindows` now serves all. Shards are still asked for their lag, since a commit's own answer is also late for a lock or a slow disk.

## A frozen machine

Its successors are elected after 0.55 to 0.87 s, but the Java client waited a second before it gave up what it had sent. Resolving and repeating that behind the backlog took until 1.55 to 1.67 s.
It now waits 0.8 s, about as long as the Python client.

## What does not hold

- **Larger simulations**, before the changes in [Relief](relief.md). The load has no ramp, and the hottest forks need splits. On 120 nodes the p99 was 0.7 to 1.7 s before any fault. With a third of one machine's packets both versions then failed,
  and the new one refused more from 10 s in: 1,865 operations against 1, in one run each. On 600 nodes the new code committed 17,600 to 18,600 of 20,520 a second for 25 s, with a p99 of 20 s or more.
