# The JIT compiler on small nodes

## The problem

In the first minute of a night, the optimizing compiler (C2) took half of all the nodes' processor time: 1,200 of 2,393 µs a
commit on six nodes with five cores. Its thread never rested, and the weak p99 was 0.4 s. Every node pays this, whatever its load.

## Tried

All on a shared virtual machine whose speed drifted by a third within the hour. Each row is one run. *Less inlining* is
`-XX:FreqInlineSize=50 -XX:InlineSmallCode=500`, and with a star also `-XX:MaxInlineLevel=5`.

The night at 342 commits a second for each node, on five cores, measured from 15 s after its start:

| Nodes | Options | µs a commit | Of that, C2 | C2's core-seconds a node so far | Weak edit p50, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| 4 | Defaults | 3,575 | 1,923 | 33.8 | 23, 188 |
| | Less inlining* | 2,468 | 375 | 12.2 | 4.4, 43 |
| | That, and thresholds for C2 six times as high | 2,791 | 274 | 6.7 | 13, 75 |
| 6 | Defaults | 2,404 | 1,179 | | 200, 1,253 |
| | No C2 (with a profiler attached) | 2,297 | 0 | | 20, 160 |
| | Less inlining* | 2,193 | 491 | | 15, 145 |
| 6, forks packed | Defaults | 2,393 | 1,200 | 23.3 | 20, 393 |
| | Less inlining* | 1,726 | 217 | 8.7 | 3.3, 61 |

I expected higher thresholds to spare the nodes that have little to do. They only kept those nodes longer in the profiling
tier, which is the slowest compiled code.

What less inlining costs later: three clusters of three nodes side by side on the same five cores, `mix.json` at 5,000 commits
a second each, after two minutes of warm-up.

| Options | µs a commit on the data lanes | C2, still | In all | C2's core-seconds a node so far | Weak edit p99 in ms |
| --- | --- | --- | --- | --- | --- |
| Defaults | 190 | 21 | 300 | 27.3 | 54 |
| Less inlining | 218 | 5 | 306 | 9.8 | 88 |
| Less inlining* | 213 | 4 | 292 | 9.6 | 92 |

So warm lanes are 12 to 15% slower, and the limit on depth adds nothing. Two searches for the highest rate, five minutes apart,
point the same way: 27,700 commits a second with the defaults, and 23,600 with less inlining*. A middle setting (100, 1,000 and
a depth of 9) needed 18.5 core-seconds where the defaults had used 33.6 and were not done, with lanes as fast as theirs then were.

## The ahead-of-time cache

JDK 25 can store classes and method profiles from a training run, but no compiled code. I trained one (83 MB) on a node under
the night for 45 s. Two cold clusters of three nodes then ran side by side on crowded cores, with less inlining*, at 1,026 commits
a second, measured for 30 s from 2 s after the start:

| | µs a commit | Of that, C2 | C2's core-seconds a node | Weak edit p99 | Errors |
| --- | --- | --- | --- | --- | --- |
| Without | 1,803 | 523 | 9.4 | 8.8 s | 2,283 |
| With the cache | 1,385 | 279 | 6.9 | 0.7 s | 0 |

It helps a cold start. But it fits one JDK and one set of jars, so each build and each installation would have to run a
cluster under load for a minute. Nor does it do the job of the [scratch cluster](cold-nodes.md): three quarters of the compiling
still happens under the real load.

## Thin nodes

On 96 nodes with 205 commits a second each, the compilers took 254 of 1,319 µs a commit in the second minute. I tried the remedies again on six nodes at that load, with less inlining, no ramp,
and three clusters side by side on a busy machine. Each row is one run. Times are core-seconds for each node.

| | Until the night begins | Its first 90 s | Of those, compilers | Edit p99 of the first 5 s, ms |
| --- | --- | --- | --- | --- |
| As it is | 16.6 | 24.4 | 5.3 | 1,384 |
| No C2 | 11.5 | 23.8 | 1.1 | 836 |
| The scratch cluster at every start | 104 | 19.2 | 2.1 | 32 |
| As it is, again | 17.5 | 26.2 | 5.6 | 1,237 |
| A cache that was trained on the scratch cluster | 13.6 | 24.5 | 4.7 | 872 |
| Thresholds at a fifth, and no traps for unseen paths | 20.5 | 27.2 | 8.1 | 532 |

Only the scratch cluster removes the first seconds' spike, so it stays for nodes that join a busy cluster. At every start it would cost 87 core-seconds to save 5, and by the third half minute
it saves a twentieth. The cache's 7% do not pay for a minute of training in each build. None of these was taken.

## The JVM's other threads

On an idle node, G1's threads, monitor deflation, the JVM's service threads and the web server's timers together woke 12
times a second and used 0.09% of a core, which no option seemed worth. Under the night G1 took under 1%, so I tried no other collector.

## Chosen

Less inlining on nodes of one or two cores, and the defaults on larger ones, where the compiler has a core to spare and the
saturated rate matters most. This is a trade: a small node that stays busy for hours would be cheaper with the defaults. Most
small nodes only hold `main`, and the busy ones miss their p99 at the start of a night while the compiler shares their core.
