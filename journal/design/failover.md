# Committing again after a node is lost

> Partly replaced. The timings are those of SOFAJRaft, which [a consensus of our own](consensus.md) has replaced. [overload.md](overload.md) has the client's present rule.

**Problem.** Shards must commit again within 2 s of a kill or a freeze. At 15,000 commits/s the benchmark's
longest gap was 4.7 s.

**The wrong guess** was a slow election or the ceiling. Elections took 1.0 to 1.3 s, and no request that was
answered took over 2 s. But a second of requests piled up, and thousands were refused. The benchmark counts a
branch's gap from a refusal to its next commit, which on a cold branch comes seconds later. So the cure was a
smaller pile, and letting it drain.

| Change | Why it is safe |
| --- | --- |
| A closed connection to the leader starts a pre-vote at once. New leaders came about 50 ms after a kill | A majority must have lost the leader too. No read depends on a lease |
| A busy group gives up on a silent leader after 0.6 s | Quiet groups keep 1 s. They are the ones on crowded hosts, where stalls are long, and little piles up behind them |
| The former leader takes no turn among the candidates | |
| The Java client refuses new work only once answers have been late for a second, and then at once if it recurs | Under true overload the queue grows for that one second longer. Before, the late answers after a failover looked like overload |

The library reads its election timeout from an options object, so ours answers with a shorter one for the
duration of those calls.

## Measured

`mix.json` with 50,000 entities, three nodes on 12 cores of a quiet machine, one run each. One node was frozen
for 3 s, and 6 s after it woke, the busiest was killed. The later version has other changes too, among them a
client that leaves a node as soon as its ping is overdue.

| Commits/s | Longest gap, freeze | Longest gap, kill | Refused |
| --- | --- | --- | --- |
| 15,000, before | 4.6 s | 1.6 s | 7,578 |
| 15,000 | 1.2 s | 0.3 s | 0 |
| 30,000 | 1.4 s | 0.4 s | 0 |
| 50,000, at which three nodes just miss the p99 limits | 1.6 s | 1.4 s | 27,377 |

After a freeze, most of what is left is the second that the client waits before it gives up on what it has sent.
