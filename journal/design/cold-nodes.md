# Cold nodes

## The problem

Going from 3 nodes to 12 to 6 under the night mix lost nothing, but the weak p99 of 16 ms rose to 0.9 s
and then to 7.6 s. Handovers took under 0.3 s. The spells began when a JVM that had never led took a busy
shard: it loaded classes on its lane, ran them interpreted, and shared two cores with its JIT compiler.
A host that rejoined after a power cut did the same, three seconds after its replicas had caught up.

## Options

| Option | Verdict |
| --- | --- |
| Hand over a little load first | There is no little load: the shards of a small cluster each carry a third of it |
| Send the node a trickle of clients | A trickle under 1%, shared by nine nodes, takes half an hour to warm them, and never runs a leader's code |
| An ahead-of-time cache with profiles | Not tried. It fits one JDK and one set of jars, and the compiler still has its work to do |
| Synthetic load on the real cluster | It needs a token and a branch, and its commits are real |
| **A scratch cluster inside the process** | The same code on the same kind of sockets and files, with nothing to undo |

Only a node that starts into a busy cluster warms up. If every cold node did once the cluster got busy,
then at the start of a night the hot shards would have nowhere to go for a minute. And an idle node keeps
its 200 MB.

## Measured

One node to a machine of 2 cores, 1,500 commits a second, collection passes back to back. The weak p99
is about 10 ms when nothing changes. Each row is one run, on other machines; those marked * ran side by side.

| Variant | Worst 5 s growing | Worst 5 s shrinking | p99 of the run |
| --- | --- | --- | --- |
| Before (59d8d78)* | 827 ms | 909 ms | 63 ms |
| Warm-up alone | 96 | 87 | 28 |
| And paced changes, and slower copies* | 573 | 393 | 52 |
| That, with the compiler's threads at nice 10* | 129 | 276 | 35 |
| Paced, with a flush ahead of splits, and compiled code kept (b3ac20c) | 326 | 520 | 37 |

The runs differ more by their machines than by their variants, so the table proves the warm-up and little
else. What the logs showed:

- **The first node to be warm got everything**, and then passed it on: 19 copies in 40 s. The balancer now
  waits while over a sixth of the nodes are warming, and paces what can wait.
- **A split closed half a shard for 0.2 to 0.65 s**, while its members flushed their stores. They now
  flush once before the split too, and the gap was 65 ms in each of three splits.
- **The spikes that remain are the compiler's.** It took half a core for 10 to 25 s after a warmed node
  first led. I guessed that the JVM had dropped the unused code, and turned that off; the spells stayed.
  They fell on the machines that had been slowest to warm up. A log of one node then showed about 300
  deoptimizations after its warm-up, most within two seconds of its first shard: new connections, a
  snapshot, a change of members, batches, rollbacks. The scratch cluster now does those too.

I did not keep the lower priority. It needs a JVM option that prints a warning for all but root, and on a
saturated node it would starve the compiler when it is needed most.

## Before a night

Founders never warm up, so the whole test began with 1,000 JVMs that had only ever loaded data. [At full size](../measurements/whole-test-full.md) the first 40 s refused 4 million operations, the compilers took 46 cores, and the leaders' lanes were full.
Nodes that have run for a night are warm, but any upgrade or restart of the cluster brings this back.

`branch prepare` now has every cold node run its scratch cluster, once the images are built. It does not start by itself when many forks are made, since the load may follow at once, and would then find the machines full.
Such nodes do not refuse the lead, since all are at it together.

One run of each, side by side on a busy machine: four nodes on three cores, 2,000 commits a second on about 100 forks from the first second, for 45 s.

| | Cold | Prepared |
| --- | --- | --- |
| `branch prepare`, s | 6 | 99 |
| Refused | 6,342 | 0 |
| Edit p99 of the first seconds, ms | 8,782, 6,750, 6,521, and over 1,000 for nine | 934, 856, 684, and under 50 from the seventh |
| The median second's edit p99 after 15 s, ms | 96 | 39 |
| µs a commit | 1,243 | 819 |

The generator's JVM is cold too, and had two cores. That may be the first six seconds that remain; I did not trace them.

**The warm-up is dear.** Alone on a machine it takes 55 to 70 core-seconds, of which the compilers have 17 to 20. I expected bursts of 32 pipelined requests to halve that, since lone requests pay mostly for waking lanes.
They gave three times the transactions for the same time, but the compiler finished no sooner: the code runs slowly until it is compiled, however often it is called. They stay, since the night's requests come in bursts, and there are now 6 users in place of 16, to leave the compiler more of a crowded machine.
Thresholds at a tenth had the compilers use 32 core-seconds in place of 20. On machines with less than a core for each node, the warm-up ends at its limit of 90 s.

## A shorter warm-up

[At full size](../measurements/whole-test-full.md) all nodes ran into the limit of 90 s, and the command said nothing of it. It now counts the nodes that did not finish.

On one core the compiler got under a fifth of the time, since a dozen threads of traffic competed with it. And the bursts went to any lane, so the path of a fork's own leader, which is the night's, got few of them.
Now they follow the replies to the leader's lane, and are twice as many. The users pause while the compiler is busy.

| One process on one core, one run each | Core-seconds until the compiler first works less than half of a second |
| --- | --- |
| Before | Over 74 |
| Bursts to the leader | 59 |
| And more bursts, with pauses | 51 |

These include 7 s in which a real node would have its classes already. The scratch cluster's passes and moves now come every 4 s, and the warm-up ends after 45,000 transactions once the compiler works under 70% of the time.
Five nodes on four cores then took **71 s where they had taken 94**. A night of 40 s after that cost 946 µs a commit against 1,042, and its edit p99 was under 50 ms from the fourth second, against the sixth. Each is one run, at different times on a busy machine.
Without the last two changes it took 92 s.

**The floor of 25 s is out of this design's reach.** A method is optimized only after thousands of calls, which run slowly until then, and the profile of the lanes is flat. Only profiles that are recorded ahead of time would spare those calls.

Across machines it was slower: in a tenth, before those two changes, 89 of 100 nodes met the limit, having run 6,000 to 52,000 transactions. So the time is now dealt out.
Nodes that hold forks or images get 60 s, and the others, over half, stop after 30 and leave them the machine. By arithmetic the former then get as much processor time as in 90 s before.
The price is that nodes which only hold `main` compile more in the night. Between the two full runs, cold against prepared, those took 0.079 and 0.068 of a core. This division has not been timed.

**A wrong guess:** most hosts of that tenth were busy just before the night, and I blamed the compilers' queues. With five nodes on three cores, those were empty within 2 s of the traffic's end. A collection pass had begun 4 s before the night.
