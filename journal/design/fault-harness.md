# The fault harness

## Registers and stamps instead of list appends

The usual way to learn a version order from outside is to append to lists. Here the interface promises the
order: a snapshot holds exactly the commits up to its stamp. So each transaction writes its own number into
props, content and links, and the checker replays the commits and demands the one right value for every read.
That one rule covers lost and partial commits, refused commits that took effect, leaks between forks and
mirror states, and it works for link listings and deletions, which lists cannot express. It trusts the stamps
only as claims: a wrong stamp makes some read differ. Serializability is a separate search for dependency
cycles, since a snapshot can be exact and a commit still rest on a stale read.

## Planted bugs

Each was put into a copy of the store, one at a time, and run for 15 to 40 s.

| Planted | Result |
| --- | --- |
| The leader does not validate a commit's reads | Caught: a dependency cycle |
| Reads do not wait for commits in progress | Caught: snapshots |
| A commit does not check that its entities exist | Caught: dangling links, torn rings, `check` |
| A fork takes a stamp 100 ms old, without the shards' promise | Caught: freshness |
| An unanswered commit is reported as refused | Caught, but only because a retried create met its own entity |
| A copied folder does not wait for its witnesses | Caught by `unseen-old-disk`: lost commits, and a witness that halted |
| The fence ignores open transactions | **Missed at first**, then caught: a held ring was swept |
| Reads do not rescue condemned entities | **Missed at first**, then caught: the same |

The two misses were the harness's fault. Holds lasted at most half of retention, so few spanned a sweep, and
the holder counted the ring in its own snapshot, which stays whole even when the ring is swept. Holds now last up to
one and a half times retention, and the ring is counted from outside while the transaction is open.

## What it found

- A rollback that arrived while a read was waiting was lost: `over |= operate(...)` reads `over` before the call
  waits. The transaction stayed open as long as its client lived, and deferred all of its branch's garbage.
  Nothing was wrongly read or lost, so only the rule that garbage must go in the end could see it.
- A digest that took longer than retention failed with `Expired`. Each page now leases its snapshot for 30 s.
- A node stopped under load halted on a rejected task instead of ending cleanly.
- With a load average of 90 on 16 cores and one of three nodes down, the two others kept deposing their leaders
  for 20 s, and a weak read lagged 8.7 s. No answer was wrong. The 5 s bound does not survive that much starvation.

Twice the harness judged calls against a 3 s timeout that it had made with a 10 s one: the mirror reader's and
the final reads'. Those clients now use the 3 s.
