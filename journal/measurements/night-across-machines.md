# The night across machines, with budgets for peers

## The questions

On 600 nodes, release 0.3.2 committed 180,000 of 205,200 a second, and three machines collapsed. Nodes now
have a budget for each peer, copysets are spread over hosts, and sessions are flat frames.

1. Does the full night now hold on 600 nodes, and if not, what gives way first? One machine cannot show
   it: the limit was each machine's packets, and the number of peers.
2. What does a commit cost there, against 60 nodes on like machines? The small run also rehearses the scripts.

## The first runs

The build was 79f42efa, which lacks the cheap point reads. Each machine had 4 virtual cores and five nodes with heaps of 1.2 GB, and a third as
many machines made the load. Content had 300 bytes, the load was ramped over 90 s, and clients used TLS. Each column is one run.

| | 60 nodes, 90 s measured | 600 nodes, 120 s measured |
| --- | --- | --- |
| Commits a second | 20,509 of 20,520 | **182,382 of 205,200** |
| Refused | 3,641, all in one stall of 10 s | 5.4 million |
| p99 of edits, reads and strong transactions, ms | 80, 44, 140 | 3,637, 2,736, 7,340 |
| µs a commit | 557 | About 960, from the processes' counters |
| The nodes' connected sockets | 12,000 | 630,000 |
| TCP segments a second of the median machine; of the busiest | 56,000; 96,000 | 84,000; 184,000 |
| Checks | Passed | Given up after 100 s, to free the machines |

Segments are in and out together. They appear to include those of the machines' tunnels: on 60 nodes they are about three times the 5.5 packets that the nodes counted for a commit.

**The night still does not hold, and its rate is what it was.** The kind of failure has changed. In one look at `status`, no shard lacked a leader
and one lagged, against 19 and 264 before. The overloaded machines were other ones from minute to minute, where three used to stay down.

- **Placement thrashed.** In five minutes it began 263 copies for overload, 298 to keep shards in one copyset and 43 to even the copysets, and moved 332 leaders. In the end 123 nodes served sessions.
- **Half of the segments between peers were bare acknowledgements**, since most pairs speak seldom.
- **The control lanes took 97 µs a commit**, against 26 on 60 nodes. Of that, 54 were `Hosting.reconcile`, which every node runs for every change of any shard.
  It looked up each member's node before asking whether the member was its own, for 29 µs. It now asks first.
- The JIT compiler still took 112 µs, after three minutes of load.

Budgets for peers contain the trouble, but add no capacity. I had hoped that they would be enough, with a quarter of the cores idle. The two runs took 145 core-hours.

## The next question

With point reads and the image, do the packets fall far enough for 600 nodes to hold? If not, does the night hold there without its walks?
The image has not yet been built for more than 200,000 entities, and a walk's cost depends on the number of nodes.
