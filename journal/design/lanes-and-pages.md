# The read path, and which thread serves a request

> Partly replaced. [pace.md](pace.md) has replaced the beat, and [inherited-reads.md](inherited-reads.md) the cache on the heap. Pages and the lane that a reply names remain.

**Problem.** After the first round of [speed work](../measurements/speed.md) the profile looked flat, and the night ran at about
PostgreSQL's rate. With 1,024 waiting clients a commit and its read cost 97 µs. Read by call tree instead of by
leaf, two thirds of that was on the lanes, in three lumps: RocksDB's inserts (see [store.md](store.md)), objects
made for each link that a read returns, and requests that crossed threads.

Figures are single runs with a profiler attached, on 12 virtual cores of a machine whose other cores were busy. Its
speed drifted by a third within the hour, so shares of a profile say more than the rates do.

## Packed pages

A link went through five forms between a leader's row and the socket, each an object or several. The mix adds links
to the entities that it reads, so this cost grows during a run: 35 links a read at 100,000 commits/s.

| Option | Finding |
| --- | --- |
| A fast path for `get` beside the general one | The same rules written twice. Not built |
| A packed form of links on the wire | About a third fewer bytes, but every client would have to learn it. Not built |
| **Pages packed in one array, encoded straight into the standard messages** | No client changes, and sync and diff get the same pages |

In the same step the inherited cache began to hold one page for an entity's body and outgoing links, where reads,
strong reads and existence checks each had their own. Caffeine gave way to a table of four slots a key: a hit there
followed seven pointers and wrote to shared counters, for 2.8% of the CPU against 1.6%.

| `mix.json`, 1,024 clients | Commits/s | Per core-second |
| --- | --- | --- |
| Before | 76,800 | 10,300 |
| Sorted writes and packed pages | 82,600 | 10,000 |
| Direct encoding, the new cache, and a heap of at least 4 GB | 100,900 | 14,100 |

The middle row gained nothing because its heap had shrunk, and G1 marked it again and again.

## One thread for a request

A session lived on any lane and called the shard's lane, which cost two wake-ups, a suspended fiber, and cache misses
on every object that crossed.

| Option | Finding |
| --- | --- |
| Run the shard's work on the caller's thread, under a lock | A fiber would move between threads, and compiled code may keep the current thread across a yield. Not built |
| Split each batch among lanes on the network thread | Replies, flow control and leases would span lanes. Not built |
| **Tell the client the lane, and give each lane a shard to lead** | A field and a header. Other clients work as before |

| | Lanes' share of the night's CPU at 100,000/s | Raft's | `mix.json`, 16 clients | 128 clients |
| --- | --- | --- | --- | --- |
| Any lane, one fork shard a node | 55% | 14% | 10,100 | 36,900 |
| The leading lane, three a node | 45% | 22% | 12,700 | 47,400 |
| The leading lane, one a node | | | | 32,600 |

So at first the night gained nothing: three times the shards made more log entries. The beat had to follow.

## How long to wait for a batch

A log entry costs 0.3 to 0.5 ms over three nodes whatever it holds ([entry-cost.md](entry-cost.md)). The beat used to
follow the rate, so 128 waiting clients got 4 ms, which only slowed them. It now follows the commands under way.

| Load | Beat | Result |
| --- | --- | --- |
| 128 clients | By rate: 4 ms | 36,900 commits/s, edit p50 2.8 ms |
| | By commands: 1 ms | 47,400, and 1.9 ms (with the lane hint) |
| | By commands: 1 to 2 ms | 44,000, and 2.1 ms |
| Night at 100,000/s | Mostly 2 ms | 9.4 cores, p99 46 / 25 / 83 |
| | 4 ms | 9.2 cores, p99 46 / 26 / 81 |
| | 8 ms | 8.3 cores, p99 24 / 12 / 48 |

An earlier trial had found 8 ms worse than 4. It was at a quarter of the rate, with a third of the shards. Near
saturation the tail is queueing for cores, so a longer beat shortens it. The price of the rule is that the nodes use
about 8 cores at any load from 30,000 commits/s up: spare processor time is spent on latency.

Going to 8 ms sooner, from 24 commands instead of 48, was tried on 8 cores at 60,000 commits/s. In three pairs of runs
beside other load it saved 3 to 7% of the CPU, and the strong p99 was 116, 94 and 92 ms against 69, 127 and 69. Not kept.

## An overload that fed itself

Several runs fell to 75,000 commits/s on 11 cores, with 17% of strong attempts retried. A quarter of the lanes' time
was in store reads that a leader never makes. A client that a busy leader refused, or answered slowly, went to a
follower, whose read of a hot entity costs ten times as much. A refusal now says that the node is only overloaded, and
the client waits and asks it again.

## Tried, or ruled out

| Idea | Finding |
| --- | --- |
| ZGC | Collapsed at 100,000 commits/s, where G1 held: no spare cores for it |
| A pause goal of 6 ms, with 4 threads | Pauses of 8 ms every 0.3 s instead of 12 ms every 2 s; p99 53 / 27 / 126 against 24 / 12 / 48 |
| Scheduler slices of 0.3 ms | One run, which collapsed for the reason above. Not repeated |
| A lower priority for compaction | A starved compaction makes every seek dearer, which is another overload that feeds itself. Not built |
| Strong reads that skip the leader's proof until the commit | It would take one of two log rounds off the transaction whose p99 binds. But the function given to `run` could see a stale value before it is run again, and the interface promises that it does not. Not built |
