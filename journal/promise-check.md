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

Release 0.1.0 has the same logic in all three places. `check` saw nothing of the first two, since the replicas
agreed. The campaign pushes shards' stamps ahead but does not merge, and the merge tests did not push stamps.

The first showed in the run that begins on the release's folders, so the first guess was the upgrade, and the
second a stale cache after a handover. What settled it was that two merges had changed 37 and 44 entities, where
the others changed 35.

## Method

**Load.** About 70 threads in seven processes, on `main` and some seven forks that come and go:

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
| Three nodes, from the release | Commit 59d8d78 writes both clusters for 30 s and is killed, and the new code opens its folders. Then the faults above, without stop, partial cuts, join and retirement. The Python client stays that of 0.1.0. |

**The judge** applies each branch's commits, in the order of their stamps, to a model of its own, and compares
every read with it. A lost reply counts as `resolve()` said. At the end every live branch and its mirror are read whole.
Sums, counters, write skew and phantoms are also judged without stamps.

**It can fail.** Each time, 16 falsifications are made in a copy of the history, one at a time, and the rule meant for
each must object: a lost commit, a refused one that is there, half a transfer, an ignored conflict, two kinds of stale strong
read, a weak read 6 s old, a leak from a fork, a fork that misses a commit, young, held or half a cycle collected, a
doubled link in a mirror, a mirror that goes back, a partial merge, and a stalled call.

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

On 5e2ad94, with the two merge fixes, the runs had about 90,000 transactions and broke no rule but that of the refused fork.

## Not checked

- Scale. The graph has a few thousand entities, and the load is a few hundred transactions a second. So this says nothing
  of hubs with millions of links, a long pass, or a fork's cost.
- The Java client's transactions, `import`, `export`, backup, tokens and roles, the limits on sizes, and overload.
- Corrupt or full disks, and a disk rolled back in place.
- Leases that run out, and `resolve()` after an hour.
- Merges of deletions, and forks of mirrors.
- Whether `AlreadyExists`, `StillLinked` and `NotFound` were deserved, on the ids that come and go.
- Reads of a deleted branch after a commit whose fate could no longer be asked.
