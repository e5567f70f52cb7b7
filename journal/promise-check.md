# An independent check of the promises

Twice, a model that had written none of the store listed what it promises, recorded clients' histories while real
nodes failed, and judged them. The recorders and the judges are model-written, and share no code with the store, the
simulation, `torture` or each other. They are kept out of the repository, so that the next check starts from a fresh
reading. The method, the list and the results below are those of the second check.

## What the first check found

| Symptom in the record | Cause | Fix, and its test |
| --- | --- | --- |
| **Acknowledged commits were undone.** Accounts stopped adding up, and counters went back, on all replicas. | A small merge took its base from its transaction's first snapshot, which then moved on. For about 1.5 s after an election stamps run ahead of the clock, and that snapshot can lie below the fork point. The target's own commits passed for the source's, and `prefer="source"` wrote them over newer ones. | The snapshot no longer caps the base. `aMergeStartsFromAForkPointThatIsAheadOfTheClock` |
| **A merge dropped a change,** and reported conflicts between two sides that never wrote the same prop. | After merges in both directions, the base was the merged snapshot with the higher stamp. Stamps of two branches do not say which came later. | A snapshot that holds the other merge wins. `aMergeStartsFromTheLastOneWhicheverBranchStampsAhead` |
| A fork raised `Unavailable`, which says that nothing changed, and was there. | Both clients passed on the last error of a call whose reply was lost. | Changes that were not answered raise `OutcomeUnknown`. `LostChangeTest`, `test_faults.py` |
| False conflicts between two forks, a second after a partition healed. | Probably a merge request that had waited on the cut-off node, long after another node had answered it. Staged on real nodes, such a request merged an entity that was created after its caller had left. | A merge does not begin once its call is cancelled. `requestThatWasLeftOnACutOffNodeTakesNoLaterChangeAlong` |
| `retire` did not return. One move stayed unfinished for minutes, while `status` said healthy. | The receiving node was killed just after it had loaded its snapshot. At its restart it waited for the members that the snapshot named, and two of the three had left. | A joiner asks the leader who the members are. `aJoinerThatRestartsGoesOnThoughItsSnapshotNamesOnlyFormerMembers` |

Release 0.1.0 has the same logic in the first three places, and one run saw the release itself undo commits, with no
fault but a split. `check` saw nothing of the first two, since the replicas
agreed. The campaign pushes shards' stamps ahead but does not merge, and the merge tests did not push stamps.

The first showed in the run that begins on the release's folders, so the first guess was the upgrade, and the
second a stale cache after a handover. What settled it was that two merges had changed 37 and 44 entities, where
the others changed 35.

One thing was left at first: two branches that were merged into each other at the same moment had two bases. It could
drop changes too, and such merges now [take turns](merge.md#merges-that-cross).

## What the second check found

| Symptom in the record | Cause | Outcome |
| --- | --- | --- |
| A fork raised `Expired`, and was there. | Probably it was sent twice, and its stamp left retention between the two. The stamp is checked before the receipt. | A change with an unanswered try raises `OutcomeUnknown`, whatever its repeat is told. Not seen since. |
| With no fault on, weak reads missed their client's own commits after a stall of an eighth of the timeout. | The node waited half of its time, but a client's first try gives it only a quarter. | A first try that runs out of time no longer drops back below the client's commits. |
| One writer that set three hot entities without reading them cut strong transfers from 488 to 171 a second. No answer was wrong. | Probably its prepare on one shard and a turn on another waited for each other. | A prepare waits only briefly for a turn. The check did not time this again. |
| **Open.** Ten weak reads missed their client's own commits, 0.2 to 0.6 s after a cut between two nodes was lifted. They lagged up to 0.71 s. | A lane gives up at once on a shard whose leader it has missed for 3 s. The judge counts the cluster as connected once the cut is lifted and `status` says healthy, but connections [take about a second](../docs/replication.md#connections) to return. | Probably the judge's rule starts too early. It was left as it is. |

## Method

**Load.** About 90 Java threads, most on one shared `Database`, and about 40 Python threads, with timeouts of 0.9 to 8 s.
Some clients are confined to one node each. Retention is 10 s, so pruning runs all the time.

- Eight hot accounts on several shards of `main`: transfers, audits, blind and weak writes, `add`, rollbacks, write skew and
  phantoms. Every 3 s the mix leaves out other shapes, since some slow all the rest.
- Eight entities with about 64 to 4,500 outgoing links, which are added, replaced, removed, emptied and merged in. One is
  deleted and made again. They are read with `read`, `readAsync` and `getLinked`: pipelined, with the transaction's own edits,
  in the past, at tags, on forks and mirrors, and by a client that comes back only after many seconds.
- Ids that come and go, and forks that come and go.
- Cycles that are cut off and then left, touched, held, forked or linked again as their retention ends.
- Merges into `main`: small, in pieces, of 21,000 records, and with conflicts over a prop, a link or a deletion. Pairs of
  forks that put values back, and are merged into each other at once.
- Syncs to a second cluster, some of them killed, and files applied shuffled, repeated and by two commands at once.

**Runs.** The local ones have eight cores each and 200 to 240 s of load. Faults come one at a time, mostly at the leader of a busy shard.

| Run | Nodes, and shards of `main` | Load | Faults |
| --- | --- | --- | --- |
| Five | 5, 6 | All | Kill, stop, pause, short pauses in a row, an empty disk, an old disk, all killed, all but one paused, a node cut off, one woken behind a cut, flapping, one-way and partial cuts, packet loss, splits (one with a kill), moves, a join, a retirement. The partner's nodes are killed too. |
| Wide | 4, 20 | All | Most of those, and two nodes cut off together |
| Hot | 5, 6 | Mostly the accounts | Kill, stop, the pauses, cuts, splits and a move |
| Links | 3, 5 | Mostly the long lists | Kills, pauses, cuts, splits, an empty and an old disk |
| Machines | 5 machines of two cores, 6 | All, for 7 minutes | Power loss that drops unsynced writes: three times on one machine, and twice on all, once with one left down and once on slowed disks. Four partitions, two pauses, splits and moves. |

**The judge** applies each branch's commits, in the order of their stamps, to a model of its own, and compares every read
with it. It works out merges itself. Link lists are compared by their length and a 62-bit hash. `Branch.read` gives no stamp, so its
result must equal some state that is neither too old nor from the future. A lost reply counts as `resolve()` said. Sums, write skew
and phantoms are also judged without stamps.

One limit was corrected before the last runs. A read that left out own commits had to have waited 90% of half its timeout, and one
had waited 87%. The client keeps up to 250 ms of the timeout back, so the limit is now 95% of half of the rest.

**It can fail.** 24 falsifications are made in a copy of one history, one at a time, and the rule meant for each must object:
a lost commit, a refused one that is there, half a transfer, a dirty read, two kinds of stale strong read, three of stale weak read, a
read from the future, a list that lacks a link or keeps old props, a leak from a fork, a fork that misses commits, young, held or half a
cycle collected, a doubled link in a mirror, a mirror that goes back, a partial merge, an invented conflict, an undeserved refusal, a stalled call,
and a strong read without a majority.

## The list

From the promises P1 to P7, the interface, and the pages under `docs/`.

| | Promise | The record must show that |
| --- | --- | --- |
| P1 | Acknowledged commits last | Each is in every later snapshot, once. No refused or rolled back one is. |
| | `resolve()` tells the truth | The same holds for its answers, and it gives one unless the branch is deleted. |
| | Nodes come back | None exits, the cluster becomes healthy after each fault, and no call meets an internal error. |
| P2 | Strong transactions are serializable | What one read still holds at its commit's stamp, and its writes come after earlier commits of those entities. |
| | They see earlier commits | A fixed snapshot holds all that were acknowledged. A moving one misses none that changed what it read. |
| | They are refused, not stalled | Nothing strong or written succeeds without a majority. Calls end within their timeout, with 2 s allowed for the recorder. |
| | Some never conflict | Weak transactions, `add`, linking to a hub, and readers with a fixed snapshot. |
| P3 | Commits are seen whole | Every get, listing, traversal and scan equals the model at one stamp, with the transaction's own edits. |
| | Kept link lists are exact | They equal the model too. A result does not change later, nor when its user tries to change another. |
| | Stamps | They are unique in a branch, and rise for each client. |
| | Links never dangle | A commit names only what exists at its stamp. `NotFound`, `AlreadyExists` and `StillLinked` are deserved. |
| P4 | Weak reads lag at most 5 s | While connected, which includes one node that is dead, refilling or paused. |
| | They hold the client's commits | Without faults, unless they waited as long as documented; with `after=`, always. |
| | They survive a partition | A cut-off node of three answers them. |
| P5 | A fork is its parent at one stamp | It holds all earlier commits and no later one, and nothing crosses afterwards. |
| | Branch calls mean what they say | A refused fork is not made. A deleted branch takes no commit. Stamps within retention can be forked. |
| P6 | Collection takes only garbage | Nothing reachable, young, held or linked again is missing, on `main` or in a fork. |
| | The past stays whole | Tags can be read past retention, and other stamps within it. |
| | Garbage goes, atomically | A cycle is whole or gone, and in the end gone. |
| P7 | Sync can be replayed | Every read of a mirror, or of its fork, equals the source at that stamp. The digests match. |
| | A mirror moves forward | It never goes back, and a sync brings all that was acknowledged before it. |
| | A merge is one commit | It holds the source's changes and nothing else. Conflicts are neither hidden nor invented, also when merges cross. |
| | `diff`, `digest`, `check` | A diff equals the model's, a digest has the true counts and all earlier commits, and `check` finds nothing. |

## Results

On commit 7d18db9 **every promise in the list held in the five runs**, and all 24 falsifications were caught. Two more hot runs
followed, on five nodes and on three, with 397,684 transactions. One of them had the open finding above; nothing else failed.

| | Five | Wide | Hot | Links | Machines |
| --- | --- | --- | --- | --- | --- |
| Transactions | 247,749 | 243,223 | 169,278 | 280,454 | 356,306 |
| In the median second, and the best | 1,120, 1,674 | 1,129, 1,755 | 757, 1,651 | 1,313, 2,810 | 887, 1,774 |
| P1: commits | 74,568 | 73,033 | 85,141 | 74,130 | 103,961 |
| P1: unknown outcomes, resolved | 58 | 51 | 34 | 59 | 107 |
| P2: strong commits judged at their stamp | 16,694 | 15,789 | 39,648 | 12,666 | 23,474 |
| P2: strong, and weak, commits on the hot entities of `main` | 4,203, 10,546 | 3,970, 9,732 | 8,309, 20,527 | 4,084, 2,820 | 3,647, 12,644 |
| P2: strong snapshots judged for freshness | 32,422 | 31,324 | 53,629 | 27,387 | 43,950 |
| P2: calls made without a majority | 88 | 113 | 150 | 117 | 85 |
| P2: worst overrun of a timeout | 0.38 s | 0.26 s | 0 | 0.01 s | 0.23 s |
| P3: reads compared at a stamp | 417,763 | 416,160 | 578,118 | 296,251 | 638,503 |
| P3: Java's lists of 64 links or more | 133,081 | 128,564 | 14,520 | 200,983 | 191,441 |
| P3: sums audited | 20,250 | 20,239 | 48,855 | 4,036 | 32,371 |
| P3: refusals judged | 6,410 | 5,870 | 1,529 | 2,803 | 8,456 |
| P4: weak reads while connected | 96,096 | 95,024 | 46,892 | 126,369 | 172,280 |
| P4: their worst lag | 0.06 s | 0.32 s | 0.25 s | 0.31 s | 0.50 s |
| P4: served by a cut-off node | – | – | – | 36 of 36 | – |
| P5: forks | 319 | 337 | 146 | 171 | 522 |
| P5: transactions that read them | 26,174 | 25,761 | 50,964 | 22,526 | 40,864 |
| P6: passes | 70 | 66 | 42 | 43 | 101 |
| P6: cycles collected, and revived | 208, 130 | 206, 142 | 25, 15 | 26, 15 | 364, 238 |
| P7: syncs finished, and killed | 33, 8 | 29, 9 | – | – | 48, 13 |
| P7: transactions that read mirrors | 9,070 | 9,298 | – | – | 17,074 |
| Merges, and of those crossed | 399, 199 | 594, 354 | – | 67, 0 | 972, 608 |
| Splits, and changes of a replica set | 3, 20 | 3, 27 | 4, 4 | 2, 0 | 5, 10 |

Within the rules, but worth knowing:

- With no fault on, 17 weak reads left out own commits after the documented wait. All had a timeout of 0.9 s.
- After a power loss on all machines, three weak reads were 113 s old, while some shards still had no leader.
- Merges between two forks waited up to 198 s around faults. Three pairs were still waiting when their runs ended, and were not judged further.
- A transaction that names a missing entity and then creates it, or links from one to what it then deletes, can be refused
  with `AlreadyExists` or `StillLinked` instead of `NotFound`.

## Not checked

- Scale. The graph has a few hundred entities and about 20,000 links, and the hot entities took some tens of strong commits a
  second. So this says nothing of hubs with millions of links, a long pass, or a fork's cost.
- Wrong clocks and the release's folders, which the first check covered on commit 991da38.
- `import`, `export`, backup, tokens and roles, the limits on sizes, and overload.
- The order of links in a list, eviction from the client's cache, and a branch id that is used again.
- Own commits in weak reads while a fault is on, and a cut-off node's weak reads on separate machines.
- Corrupt or full disks, and a disk rolled back in place.
- Leases that run out, and `resolve()` after an hour.
- Merges through a third branch, and those that keep an entity which the source deleted.
