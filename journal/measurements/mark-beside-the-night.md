# Why a mark that removes nothing is felt

**Question.** On 60 nodes across machines the edit p99 rose to 200 ms for four to six seconds whenever a pass had a mark. Does the mark hold the lanes that lead forks, or something else?

**Answer.** It does next to nothing on those lanes. It starts on every node in the same second, as fast as it can, and so takes the cores from lanes that have little slack.

## What a pass does, and where

From the code.

| Step | On a lane that leads forks | Elsewhere |
| --- | --- | --- |
| Start | Nothing. No branch is closed, fenced or stamped. A shard with an undecided prepare waits for one log entry | One read of the catalog, and one poll of all nodes |
| Sample | One call for each shard | Each lane has a worker thread build the `Lineage`, and each shard read its journal since the last mark. `BackgroundThrottle` covers neither |
| Scan | One call for each shard and worker: two hand-overs, and a reply of up to 480 KB | Each worker keeps a call under way for every four nodes, 12 to 48, whatever the load. A node runs up to 24 scans for each lane at once if it applies at most 20 commits a second. Otherwise it runs one, and rests for 2 × its rate / 15,000 of the time worked |
| Index and trace | Nothing, unless the node is a worker, and quiet nodes are preferred | Up to 8 threads on a quiet worker. Its control lane parses every page, and exchanges batches with every other worker |
| End | One more poll | The horizon rises, which it also does without a pass |

So a node gives way only to its own commits. In the night most nodes have nearly none, but they share machines with the leaders, and serve the forks' reads of `main`.

## On 100 nodes

A run of the whole test at a tenth of its size: 20 machines of 4 cores, 20,520 commits a second, 4 million entities, about 500 shards, and 25 to 28 workers. Its host withheld 3 to 8 cores in all, and
it had slow seconds of other causes. Times count from the start of the night. The first two marks came before any fault.

| | Mark at 83 s | At 143 s | At 203 s | At 223 s | A pass without a mark, at 163 s |
| --- | --- | --- | --- | --- | --- |
| Edit p99 in the second before, ms | 87 | 58 | 80 | 81 | 77 |
| In its first two seconds | 852, 590 | 635, 799 | 655, 926 | 541, 315 | 30, 31 |
| Edits over 100 ms in those, % | 38, 31 | 20, 44 | 14, 16 | 20, 4 | 0 in the first |
| Busy cores on the median machine, before and in the first second | 1.5, 2.5 | 1.3, 2.4 | 1.2, 2.4 | 1.3, 2.4 | 1.4, 1.0 |
| MB sent between machines, likewise | 44, 199 | 43, 174 | 44, 210 | 44, 261 | 53, 79 |
| All JVMs' pauses, ms, likewise | 158, 643 | 290, 401 | 310, 435 | 290, 778 | 301, 53 |

- **The harm begins with the scan.** At 143 s the scan took 3.2 s, and the slow seconds were those four. The trace then took 6.6 s, with twice the usual packets at its peak, and the p99 was back at 67 to 80 ms for four of them.
  That mark had three more slow seconds at its end, up to 975 ms, which I could not explain.
- **It is a burst on every machine.** About 13,000 calls are due, and 650 may be under way. In the first second the cluster uses 16 to 18 more cores, and each machine with a leader of forks is at 2.1 to 2.9 of its 4.
- **The leaders' lanes fill because they wait for a core.** The six busiest used 44 to 51% of a core over that minute. Three seconds into the marks at 143 and 203 s, the steward found one 100% and one 92% busy, each stretched 1.7 times. A backlog of one second then takes the next few to clear.
  It answered the first by copying a shard, which is more work.
- **The work itself is small.** In the profiles of the minute around 143 s, scans took 7.6 core-seconds, 0.3 to 0.7 of them on each leader and all off its lane, and the workers' turns 5.7. But the machines used about 95 more than usual during that mark.
  The rest is not attributed: the profiles are by the minute, and packets, parsing, the compiler and the backlog all fall into it.
- **Not pauses, elections or connections.** No pause was over 110 ms, and the count of connections moved by under 0.5%.

I had expected barriers on thousands of branches, or a long step on a lane. There is neither.

## What the fix should be

[The pacer](../design/pacer.md) has since taken the place of the first three steps. One machine has one worker, so it cannot show the burst, and a smaller fixed share would only move it.

1. **Pace the scan at its source.** Sweeps already keep one request under way for every eight nodes while the cluster is busy. The mark should have one such budget for all its workers, in its plan, and start below it. By itself that gains perhaps half, since calls are then answered sooner.
2. **Let the reply say when to ask again.** `ScanPage.busy` exists, but only counts the queue. A node should also set it while its lanes are stretched or nearly full, which it already measures for the steward. That sees a neighbour on the same machine, which no count of commits does. A floor of one page in a fixed time bounds the pass.
3. **Drop the rule that 20 commits a second means idle**, for the same signal, and put the journal's read under the throttle.
4. **Ask each node once for all its shards.** That cuts 13,000 calls to 2,600, and more where a node has more shards.

Lower priorities for the threads are no way out: they [were tried](speed.md) for other background work, and a thread that is starved also holds up a safepoint.
