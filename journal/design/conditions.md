# Conditions and adds on the leader

**Problem.** Transactions that read one entity and then write it go one after another, each for several round trips. `probe counter`
made 350 to 470 a second with 64 clients, and more nodes cannot raise that. `add` was no way out, because the gateway read the value
and the commit checked that read.

**Choice.** A commit carries its conditions and amounts, with the values that the branch inherits. The leader evaluates them on the
newest logged value and logs plain writes, so followers, caches, diffs and the stored format know nothing of adds.

On a branch of several shards nearly every transfer is a prepare, and waiting for each decision would bring the old limit back.
These ways to let prepares overlap were considered, and only the last was built:

| Option | Why not |
| --- | --- |
| Store deltas as versions | Every reader, the pruner, diff and sync would have to fold them. |
| Apply decisions as they come, and rewrite the later versions | Versions would change under the caches. Doubles would need their deltas kept, since their sums depend on the order. |
| Order the decisions in the state machine | Every follower would read the store for each add. |
| **The leader holds a decision back until the adds that may come before it are decided, and logs the sums with it** | A new leader finds the prepares undecided, and does the same through the usual recovery. |

A commit on one shard that meets undecided adds becomes a prepare with one participant, since its sum is not known yet either.

**Traps.**

- A newcomer must be tested against the conditions of the undecided prepares too, because their stamps may still rise above its own.
- A failed condition is a strong read. It is reported only after the next log entry commits, or a deposed leader would fail it on old data.
- Two adds may commit in another order than they prepared. The one that waits must wake when the other's stamp is learned, and not only when that is logged.
  At first it did not, and a decision was given up after 2 s. Pipelined adds across shards then [stalled a branch for minutes](../measurements/promise-check.md#the-check-of-030).
- Rounding makes the range of a double wider than its two ends. Near a bound such commits wait, and are then judged exactly.

**Integers and doubles are one kind.** `add` mixes them, and a Python user writes `at_least=2` for a level of 3.5.

**Figures.** `probe reservoir`, three nodes on 5 cores and the clients on 2, periods of 4 to 8 s after as long a warm-up, so the compiler
is included. Other work shared the disk. Takes a second, in the order measured and on several commits: 23,300, 15,400, 15,800, 16,500, 15,300, 6,700, 17,800 and 13,700.
After the lock table and a new rule for the beat had landed, three runs gave 11,600, 9,900 and 9,100. The aim was 20,000, which only the very first run reached.

**Wrong guess: the proposer's beat limits it.** Proposing every commit at once gave 14,400 and 14,500, against 17,800 and 13,700 in turn with them. What does limit it is not known.

`main-only.json` at 6,000 commits a second, on the same nodes after 25 s of warm-up, one run each: transfers that read had a p50 of 22 ms and a p99 of 3,900,
and those in one request 10 and 68. The weak reads' p99 was 20 ms in the first run and 650 in the second, for a reason that was not found. At 8,000, after only 10 s of warm-up,
every p99 was over 600 ms and 250 operations were refused.
