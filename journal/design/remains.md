# The collector's tombstones keep their records

## The problem

A merge told a sweep from a deletion by comparing a tombstone's stamp with that of one record per swept entity. Three faults were reproduced:

- A sync gives all records between two stops one stamp, so a mirror took a user's unlink for part of the later sweep.
- A link that was added and collected between two merges left no trace in the target, which then passed for having removed it.
- The first release had pruned the records, so its sweeps passed for deletions.

Each earlier fault of this kind had got a patch: a sixth fate for entities, a recovery with a rule about the age of records, and sweep records copied by merges.

## Options

Only the last was built. The others fail on paper against the rule that a history must merge as it would without collection.

| Option | Why not |
| --- | --- |
| One bit of cause in each tombstone | It mends the three faults. But an edit that is made and then collected is lost, though the other side reaches the entity. And where the base itself is a collected record, nothing says which side changed it. The recovery and its rule would stay. |
| The bit, and a hash of the value | Notices the lost edit, and can only report a conflict for it. A turbine that is added below a shared dam and then collected would stop every merge. |
| Remains as records of their own | The shards would not change. But a blind `create` cannot clear them, so they would outlive a later delete. |
| A tombstone that merges look through, to the version below | A mirror or a merge's target often never had that version. |
| The value in the tombstone | Chosen. Whatever replaces the record replaces its remains, in the same write. |

The three-way decision now knows nothing of collection. It runs on graphs in which remains count as live. One pass over its result then hides what
nobody has live, and revives what a live entity links to. That pass is skipped if no read met remains.

Content is not copied by a sweep: a component may have gigabytes. It stays under the version below, which pruning spares for as long as the remains.

## When remains go

Keeping them while any older fork or tag exists would let one tag keep all of `main`'s later garbage. Keeping only those of entities that a hold sees
would lose what hangs below them. So the sweep writes into each the oldest stamp of its component, and a hold counts only from there on. That costs
the sweep one more read of its entities. Merges hand entities on in ways that holds do not show, so any older branch that has merged since counts too.

A mirror cannot see its source's other branches. At first it pruned by its own forks, and a merge read "remains in the base, no trace in the mirror" as
forgotten. A twin history showed that a user's deletion can look just the same. Now each run names the source's oldest hold, and the mirror keeps
the remains of all later sweeps.
Wrong guess: *a sync can leave out the remains of garbage that no partner saw.*
A fork of the past can rescue it at home, and the partner's study would then seem to have deleted it.

## What the twin histories found

Each seed plays 100 steps on clusters with a retention of 3 s, and again on one that never collects.

| State | Seeds that differ, on one cluster | With a partner |
| --- | --- | --- |
| Remains, with sweeps counted as commits | 1 of 24 | 6 of 24 |
| Sweeps no longer count | 1 of 120 | 7 of 120 |

A sweep between two bases had made them two, with false conflicts. Remains now hold the stamp of the version that they replace, so the user's commit
still counts after that version is pruned.

All those differences were in the list of conflicts, and none in a merge whose conflicts agreed. With a partner, 62 of 8,508 merges on 200 seeds had another list.
The test leaves such a merge out, and demands one of two causes:

- Several bases. A copy does not know exactly when its commits were made, and pruning removes a commit that only wrote tombstones over nothing.
  Sending each stop's last commit would help only where the base is within retention, and was not built.
- Garbage that no other branch saw links to an entity that the other side deleted. Once pruned, it makes no conflict. Keeping it would keep nearly all garbage.

One more seed differed because the twin had to `detach` links from garbage to delete an entity. That is another history, so such deletes are no longer drawn.

## Varied histories

Two more tests also use ids again, retype, tag and fork tags. 1,400 fresh histories (seeds 1000 to 1699, on one cluster and with a partner) merged to the same graphs. In 8 of them the twin had
further conflicts between bases that differ, all on garbage; such merges are left out. Two branches never create one id there. When they did, 14 of 160 histories differed, and in those that were
looked at the twin had a conflict with private garbage that had been pruned.
