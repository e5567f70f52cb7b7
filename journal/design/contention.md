# Strong transactions on hot entities

> Replaced. The turns described here have given way to [one lock table](lock-table.md), and [conditions](conditions.md) now run on the leader.

**Problem.** Optimistic checks alone collapse on a hot entity. A strong transaction reads whole
entities, so even a weak write to another prop conflicts with it. In the night mix 3 to 4% of strong
attempts were retries, which put the strong p99 among the retried.

**Turns.** A strong read takes a *turn* at an entity if the transaction is a retry, if others are
queuing, or if a write to the entity is in the log at that moment. Writers wait for the present turn
only. A turn is advice and runs out by itself, so it needs no log entry and no recovery. Adding the third
condition brought retries in the night mix from about 3.5% to about 1.5% (single runs at different rates).

At about 25,000 commits a second retries again passed 1%, so an entity written in the last half second
now counts as busy too, a first turn lasts 30 ms, and a transaction that ends without edits gives its
turns back. That was not timed against the commit before it.

**Wrong guess: expiry is enough against deadlock.** Turns grow to 240 ms for slow clients, and two
transfers that read the same accounts in opposite orders wait that out, while each waiter's other turn
expires. Now those that already hold a turn go first, oldest first, and an older one cuts the present
turn to 10 ms. Sixteen Python threads moving amounts among six entities, one run each on a heavily
loaded machine:

| Transfers a second | Before | After | One thread |
| --- | --- | --- | --- |
| A fork, two `get`s | 24 (slowest 5.8 s) | 160 (0.5 s) | 60 to 70 |
| A fork, one `get_many` | 268 | 299 | |
| `main`, two `get`s | 33 (2.7 s) | 67 (0.9 s) | 24 |
| `main`, one `get_many` | 57 | 82 | |

**Wrong guess: the cliff was the turns' capacity.** `main-only.json` at 8,000 commits/s sends only 50 strong
transactions a second to its hottest entity, yet their p99 was 16.8 s, and 22% of attempts were retries. A read of
four entities took its turns at three and queued at the fourth. Those three ran out meanwhile, weak writers went in,
and the retry queued again with longer turns, which others then waited behind.

Now a read takes only turns that are free. If one is not, the younger transaction gives back what it took and queues
with empty hands; the older keeps its turns and goes to the front. Same load, one run each:

| | Weak edit p99 | Strong p50 | Strong p99 | Retries |
| --- | --- | --- | --- | --- |
| Holding while queuing | 210 ms | 108 ms | 16.8 s | 22% |
| Empty hands | 8 ms | 4.7 ms | 20 ms | 1.5% |

Variants, in `ContentionTest` (up to 8 ms a message, means of four seeds, virtual ms). The backlog is 300 transfers at once.

| Variant | Steady p90 | Backlog: slowest | Attempts for 674 transfers |
| --- | --- | --- | --- |
| Turns of 30 ms | 142 | 18,300 | 870 |
| The older gives its turns back too | 194 | 20,200 | 883 |
| No cutting short by an older waiter | 164 | 19,500 | 833 |
| **Turns of 100 ms** | 86 | 13,500 | 750 |
| Those, and no cutting short | 84 | 15,200 | 705 |

The price of 100 ms is that a client that thinks between its read and its commit keeps writers of a busy entity
waiting that long. A shard on a long beat also proposes at once while someone waits for a lock; that was reasoned,
not timed alone.

**Turns of 100 ms made deadlocks dearer.** Twelve clients moved amounts around a ring of three entities, reading one and
then the next. On real processes that was half as fast as with short turns. Two waits were in vain: a commit whose reads
were already stale queued for another's turn while it held its own, and a transaction that met a conflict after it had
buffered an edit never gave its turns back. Virtual ms for 240 transfers on three shards, where one client takes 1,116:

| Variant | Ring of three | Any two of six |
| --- | --- | --- |
| As it was | 12,997 | 3,400 |
| Check the reads before waiting for a turn | 2,891 | 2,246 |
| That, and the younger gives back even turns that it has used | 21,874 | 8,897 |
| **The check, and turns given back unless a commit was sent** (three runs) | 2,341 to 4,877 | 2,223 to 3,837 |
| That, and an older commit cuts a turn short (three runs) | 2,503 to 2,534 | 2,728 to 3,975 |

**A queue that never drained.** At 100,000 commits/s the night's strong p99 was often 4.9 s, for the whole run. The hottest
entity of the hottest fork is read by 40 strong transactions a second, and a log of its turns showed 8 ms each, so there was room for
three times as many. But once a cold start had made the queue 2.4 s long, its oldest members were those whose callers had timed out
a moment before. One turn in six went to such a one and ran its full 100 ms, which kept the queue at that length. A place now
ends before its owner's deadline, and whatever turns a transaction has are given back when it fails. My first guess had been that
a turn took too many log rounds. One of them was indeed needless, and is gone: a write waited for a logged commit that had only read the entity.
A first read also takes its turns before the leader's proof, so that one entry serves for both. In one pair of runs at 90,000
commits/s, beside uneven other load, that gave a strong p50 of 14.8 ms against 17.0.

## Shorter turns on a wide branch

I had taken a turn to be a client round trip, a prepare and a decision. Counting the waits in the code gave five log
rounds on a busy entity of `main`:

- The weak writers that had waited were logged only after the decision had been, in a round of their own.
- A quarter of them add a link, which is a prepare and a decision. The next reader waited for both, although it reads no links.
- A first read took its stamp before it waited, so it met newer versions, and read all its shards again.

The simulation gave figures without the noise of shared cores: `main-only.json`'s strong transactions and the edits of its
20 hottest entities, on 12 shards, with 0.7 ms a message and log rounds of about 3.5 ms. It has no processor costs. Strong p99 in
virtual ms, one seed each, 15 to 40 s:

| Commits a second of the whole mix | 3,000 | 5,000 | 8,000 | 10,000 | 12,000 | Retries at 8,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 51 | 99 | 1,631 | | | 4.0% |
| A turn covers only the parts read; writers go at the decision's arrival; one round for a first read | | | 73 | 141 | | 0.8% |
| The turn after a reader's passes the writers over, for 20 ms | | | 59 | 72 | | 1.4% |
| That (25 ms), with four entries in flight instead of two | | | 57 | 76 | 219 | 1.4% |
| Two in flight, and the gateway on the hottest entity's leader | | | 44 | 63 | 101 | 1.0% |
| **That, with turns for 3 s after a write, and cut short only by a waiter that has used one** | | | 44 | 60 | 82 | 0.5% |

Passing over for 30 or 45 ms was no better than for 20. Four entries in flight were not kept. A turn that passes over finds the
reader's prepare still undecided, so the rule that a prepare never waits for an older one now has 25 ms of grace.

Freeing writers before the decision is logged has one trap. The leader's clock has passed the decision's stamp, but a later
term's has not, even on the same node. `aDecisionThatWasLostWithItsTermUnlocksNothing` fails without the reset.

Retries mattered because they were over 1%, so the p99 was a retry's. Of the entities that had not been written for half a second,
enough are written in the next 15 ms to spoil about 0.9% of the transactions, whatever the rate; with 3 s it is a sixth of that.
The price is more turns, which cost a writer only where it would have caused a retry, and a second reader a wait.

**A writer of several busy entities.** The independent check saw 488 transfers a second fall to 47 beside three such writers. One had
prepared on a shard and waited for a turn on another, whose owner waited for that prepare until the turn ran out. In the simulation,
with four clients of transfers and three writers on eight entities, each did so many in 5 s (means of four seeds):

| A prepare waits for a turn | Transfers, writes | With up to 6 ms more a message | With up to 20 |
| --- | --- | --- | --- |
| To its end | 87, 126 | 43, 65 | 19, 33 |
| 25 ms | 301, 335 | 63, 102 | |
| 10 ms | 458, 508 | 28, 185 | |
| 3 ms | 457, 761 | 9, 285 | |
| **25 ms, but a retry's to its end** | 248, 282 | 56, 89 | 12, 49 |

A fixed bound starves the transfers once the network is slower than it, which the exception for retries prevents.

## What turns cannot do

In `main-only.json` one entity gets 7% of all draws, so a quarter of the strong transactions read it, and half of those
write it. A writer's turn is two log rounds and about six messages, and a reader's about four. On machines 2 ms apart that
bounds the branch, however many nodes it has ([scale.md](../measurements/scale.md)). These ways out were considered and not built:

- Turns that readers share would help only the half that does not write, and a first attempt does not say which it is.
- Reading single props would end the conflicts with weak writers, but not those among the transfers.
- Committing in the past, below the blind writes, fails because weak readers keep raising the stamp that
  the leader has promised.
- Reading a decided commit before its decision is logged saves little, since the other shards are read again meanwhile.
- Letting queued readers run ahead on the present state halves the turns, but half of those attempts are then in vain.
- Proving the lead at the end of `run` instead of at the first read saves a round, but lets a function see stale data.

What would help is running the transaction's logic on the leader, as the PostgreSQL peer does with a
stored procedure. The interface has no such call.
