# An independent check of the promises

A model that had written none of the store listed what it promises, recorded clients' histories while real
nodes failed, and judged them. Its recorder and its judge are model-written, in Python, and share no code with
the store, the simulation or `torture`. The recorder calls the Python client and the command line; the judge
imports neither. They are kept out of the repository, so that the next check starts from a fresh reading.

## What it found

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

## Method

**Load.** Up to about 65 threads in up to seven processes, on `main` and some seven forks that come and go:

- transfers, counters, write skew and phantoms, with `transaction` and with `run`;
- skewed weak and strong edits of props, content and links, with ids that are deleted and used again;
- a weak reader and a strong writer confined to each node, and reads with `after=`, `at=` and tags;
- cycles that are cut off and then left, touched, held, forked or linked again just as their 8 s of retention end,
  with one collection pass after another;
- merges of 35 entities, some forced into pieces, merges of 24,000 records, and two forks merged back and forth;
- syncs to a second cluster, a quarter of them killed, and files applied shuffled, repeated and by three commands at once;
- splits and moves of shards.

**Runs.** Each has a partner cluster of three nodes, which fails too.

| Run | Faults |
| --- | --- |
| Five nodes | Kill, stop, pause, an empty disk, an old copy of a disk, all killed with one left down, all but one paused, a node cut off, one-way and partial cuts, a join, a retirement |
| Five nodes, wide | The same, with `main` on 20 shards, so that every strong snapshot can move |
| Three nodes, from the release | Commit 59d8d78 writes both clusters for 30 s and is killed, and the new code opens its folders. Then the faults above, without stop, partial cuts, join and retirement. The Python client stays that of 0.1.0. |
| Five machines of two cores, and one for the clients | Power loss that drops unsynced writes: three times on one machine, and four times on all, with one left down for 20 s. Slow disks. Clocks 2 h ahead, 1 h behind and 3 s off, also across restarts. Four partitions, one of them one-way. |

**The judge** applies each branch's commits, in the order of their stamps, to a model of its own, and compares
every read with it. A lost reply counts as `resolve()` said. At the end every live branch and its mirror are read whole.
Sums, counters, write skew and phantoms are also judged without stamps.

**It can fail.** Each time, 16 falsifications are made in a copy of the history, one at a time, and the rule meant for
each must object: a lost commit, a refused one that is there, half a transfer, an ignored conflict, two kinds of stale strong
read, a weak read 6 s old, a leak from a fork, a fork that misses a commit, young, held or half a cycle collected, a
doubled link in a mirror, a mirror that goes back, a partial merge, and a stalled call. Twice a falsification
went unnoticed because it falsified nothing: an old read was moved into an outage, and the leaked edit removed a link that was not there.
Both are now chosen better.

A build without the log's `fdatasync` was also run on the machines. After one power loss the judge reported missing entities.

## The list

From the promises P1 to P7, the interface, and the pages under `docs/`.

| | Promise | The record must show that |
| --- | --- | --- |
| P1 | Acknowledged commits last | Each is in every later snapshot, once. No refused or rolled back one is. |
| | `resolve()` tells the truth | The same holds for its answers, and it gives one unless the branch is deleted. |
| | Nodes come back | With an empty or old disk too. None exits, and the cluster becomes healthy after each fault. |
| | The release's folders open | The history runs on across the upgrade, and no data is set aside. |
| P2 | Strong transactions are serializable | What one read still holds at its commit's stamp. No lost update, write skew or phantom. |
| | They see earlier commits | A fixed snapshot holds all that were acknowledged. A moving one misses none that changed what it read. |
| | They are refused, not stalled | None succeeds without a majority. Calls end within their timeout, with 2 s allowed for the busy recorder. |
| | Weak transactions and `add` never conflict | |
| P3 | Commits are seen whole | Every get, listing, traversal and scan equals the model at one stamp, with the transaction's own edits. |
| | Stamps | They are unique in a branch, and rise for each client. |
| | Links never dangle | Each commit names only entities that exist at its stamp. |
| P4 | Weak reads lag at most 5 s | While connected, which includes a node that is dead, refilling or paused. |
| | They hold the client's commits | Without faults; with `after=`, always. |
| | They survive a partition | A cut-off node of three answers them. |
| P5 | A fork is its parent at one stamp | It holds all earlier commits and no later one, and nothing crosses afterwards, also once its parent is deleted. |
| | Branch calls mean what they say | A refused fork is not made. A deleted branch takes no commit. Stamps within retention can be forked. |
| P6 | Collection takes only garbage | Nothing reachable, young, held, linked again or reached by a live fork is missing. |
| | The past stays whole | Tags can be read past retention, and other stamps within it. |
| | Garbage goes, atomically | A cycle is whole or gone, and in the end gone. |
| P7 | Sync can be replayed | Every read of a mirror equals its source at that stamp. `check` finds the owner hashes true. |
| | A mirror moves forward | It never goes back, and a sync brings all that was acknowledged before it. |
| | A merge is one commit | It holds the source's changes and nothing else, at its stamp. Conflicts are neither hidden nor, between the two forks, invented. |
| | `diff`, `digest`, `check` | A diff equals the model's, a digest has its counts and all earlier commits, and `check` finds nothing. |

## Results

On commit 991da38, which has all five fixes, **every promise in the list held** in these runs, and all 16 falsifications were
caught. The simulation's campaign passed 500 fresh seeds, from 86,322,000.

| | Five nodes | Wide | From the release | Machines |
| --- | --- | --- | --- | --- |
| Transactions | 59,822 | 32,577 | 38,543 | 83,075 |
| P1: commits | 26,512 | 13,332 | 16,083 | 36,044 |
| P1: unknown outcomes, resolved | 13 | 18 | 28 | 83 |
| P2: strong commits judged at their stamp | 12,689 | 6,049 | 7,256 | 16,639 |
| P2: worst overrun of a timeout | 0 | 0.11 s | 0.04 s | 0.12 s |
| P3: sums audited | 2,826 | 1,097 | 1,457 | 3,589 |
| P4: weak reads while connected | 12,403 | 7,011 | 8,491 | 13,902 |
| P4: their worst lag | 0.8 s | 0.31 s | 0.07 s | 0.24 s |
| P4: served by a cut-off node | – | – | 101 of 101 | – |
| P5: forks | 392 | 287 | 380 | 654 |
| P5: transactions that read them | 13,811 | 7,130 | 8,555 | 18,839 |
| P6: passes | 92 | 63 | 97 | 145 |
| P6: cycles collected, and kept | 214, 245 | 216, 247 | 234, 240 | 416, 366 |
| P7: syncs finished, and killed | 40, 11 | 29, 6 | 49, 9 | 63, 6 |
| P7: transactions that read mirrors | 6,698 | 4,698 | 6,701 | 9,572 |
| Merges, and of those large | 684, 10 | 390, 9 | 528, 0 | 1,413, 19 |
| Splits, and changes of a replica set | 7, 31 | 8, 17 | 8, 0 | 8, 36 |
| Transactions not judged, on deleted branches | 100 | 6 | 0 | 46 |

One more run from the release, on the same commit, failed. Ten seconds before the upgrade, a merge by the release undid
commits, and each record that was wrong had been so since before the upgrade. Merges now prefer no side until the new code runs.

Garbage was deferred for minutes after a retired node was stopped, as after any node that falls silent. The runs start it again before their last passes.

## Not checked

- Scale. The graph has a few thousand entities, and the load is a few hundred transactions a second. So this says nothing
  of hubs with millions of links, a long pass, or a fork's cost.
- The Java client's transactions, `import`, `export`, backup, tokens and roles, the limits on sizes, and overload.
- A cut-off node's weak reads on separate machines, where none of the five has every shard.
- Corrupt or full disks, and a disk rolled back in place.
- Leases that run out, and `resolve()` after an hour.
- Merges in which a deletion conflicts, and forks of mirrors.
- Whether `AlreadyExists`, `StillLinked` and `NotFound` were deserved, on the ids that come and go.
- Reads of a deleted branch after a commit whose fate could no longer be asked.
