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
