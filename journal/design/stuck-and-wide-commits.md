# Commits that meet a stuck shard, or have thousands

## A stuck shard

**Problem.** On 600 nodes, 19 shards had no leader, and `status` had 264 others lagging by over 5 s, while `bench` saw 0.4 s. `StuckShardTest` showed three faults that fit this.

| Fault | Before | Now |
| --- | --- | --- |
| A prepare kept its locks while any participant was silent | Until the stuck shard returned. After a scan, that stopped all writes to the branch | Under 5 s. The timers add up to 2.2 s, and to 4.3 s on over 32 shards |
| A write that met an undecided one waited for a barrier on all shards | 2,004 ms | Under 250 ms, with the decision 50 ms late |
| `status` took a shard's oldest prepare for its lag, although reads of other records pass it | The shard lagged | It does not, and the prepare has a line of its own |

**Options.** A commit is made when all prepares are durable, so a participant cannot abort on a timeout.

| Option | Why not |
| --- | --- |
| A commit record on one shard | A second round of the log before the answer, and everything still waits if that shard is the stuck one |
| A third phase, with the catalog as the arbiter | A second round for every commit, and one group that all depend on |
| The gateway aborts on a timeout | Unsafe: a recovery may have found all prepared, and told the client |
| **The gateway withdraws prepares that no recovery has counted** | |

Only the gateway knows that it has not answered. A recovery leaves a refusal on each shard whose word it takes, so a shard without one knows that nobody else has concluded anything.
That needs no new record, and no message unless something is late. With the check for that refusal left out, `aPrepareThatRecoveryHasCountedIsNotWithdrawn` fails on all of 12 seeds.

Recovery began after a second, and would have bound the prepares before the gateway gave up. So it now asks the gateway first, whose address is in each prepare.
The gateway withdraws only after it has asked the silent shards for 1.5 s more. If it did so at once, a slow cluster would abort and repeat commits that were about to succeed.

**What stays.** If the gateway is lost together with the stuck shard, the outcome is unknown to everybody else, and the records of the commits that were under way stay locked.
For a commit that had scanned, those are all records. Any protocol that answers after one round has this. Forks and collection need every shard, and wait too.

## A wide commit

**Problem.** Each prepare listed all participants, and each participant might ask all. To keep recovery from aborting a commit that was only slow, it waited 250 ms for every 32 shards.
A dead gateway so stopped all writes to 4,096 shards for 36 s.

| Change | Measured on 256 simulated shards on 3 nodes | Before | After |
| --- | --- | --- | --- |
| Recovery asks the gateway instead of waiting | All shards writable after its death | 2.9 s | Under 2 s |
| Two keepers hold the list, and the others ask them | The same, if one node had missed the decision | 2.8 to 8.2 s | Under 2 s |
| The same, with bundles | Bytes of the prepares | 144,200 | Under 64,000 |
| Calls to one node are bundled | Calls of a fork's barrier | 512 | 6 or fewer |

Three real nodes on four shared cores, 1,024 shards, and a strong transaction that scans and sets one prop. One run each. The killed node also led a third of the shards.

| | 0.3.2 | Now |
| --- | --- | --- |
| Its commit, twice | 500 and 440 ms | 220 and 180 ms |
| Written by all nodes | 33 and 7.4 MB | 1.5 MB |
| The first writes after its gateway is killed | 9.1 s | 1.5 s |

On 4,096 shards the commit took 0.8 to 1.1 s, and 9 to 33 MB were written. Writes resumed 3.8 s after a kill in the middle of it, which **misses the aim of 2 s**.
That includes about 1,400 elections on those four cores, and I did not tell the two apart. In another run the kill came just after the answer, and they resumed in 0.8 s.

**Cost.** A bundle is answered when its slowest call is. Recovery takes 400 ms longer if the gateway is frozen rather than dead.

**A fault on the way.** Leaders [keep slow answers](late-answers.md) for ten minutes. An old "prepared" had been harmless, since all of them together prove a commit.
A shard that asks only the keepers waited on it for those ten minutes. Such an answer is now found again once its prepare is decided.

## Forks beside commits

Each fork puts an entry into every shard's log, which all replicas apply at once. On 48 shards a fork cost about 18 ms of processor time in all.
Beyond a burst of ten, a shard that is taking commits now closes stamps for forks only every 50 ms. In the simulation, 400 forks in 2 s then made 56 entries.

`main-only.json` at 800 commits a second on three nodes and 48 shards, sharing four cores with the generator on a busy machine. Each row is one run of 12 s.

| Forks a second | Paced | Edit p99, ms | Strong p99 | Median fork | µs a commit |
| --- | --- | --- | --- | --- | --- |
| 0 | No | 37 | 95 | 28 | 1,605 |
| 50 | No | 72 | 137 | 41 | 2,705 |
| 50, with uniform access | No | 44 | 84 | 36 | 2,680 |
| 0 | Yes | 31 | 79 | 19 | 1,549 |
| 50 | Yes | 135 | 502 | 88 | 2,902 |
| 50 | Yes | 24 | 41 | 75 | 2,089 |
| 50 | No | 30 | 76 | 23 | 2,429 |

Only the last two ran one after the other. The runs differ more than the designs do, so what is shown is the bound on entries, and its price: such a fork takes about 50 ms longer.
The p99s of seconds that 12 nodes had shown did not come back at this size.

**Not built: a barrier of one round.** The gateway would propose its own time, and each shard report its last commit. The stamp would then no longer be above what the leaders have promised to readers, which a fork of a snapshot relies on.
