# An independent check of the promises

Twice, a model that had written none of the store listed what it promises, recorded clients' histories while real
nodes failed, and judged them. The recorders and the judges are model-written, and share no code with the store, the
simulation, `torture` or each other. They are kept out of the repository, so that the next check starts from a fresh
reading. The method, the list and the results below are those of the second check, which a third and a fourth model ran again, unchanged, after the last fixes.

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
| Ten weak reads missed their client's own commits, 0.2 to 0.6 s after a cut between two nodes was lifted. They lagged up to 0.71 s. | The first guess was that the judge counts the cluster as connected too early. But a node that had lost only a shard's leader dropped back at once, though a follower within its reach was about to be fresh enough. | It now waits for a follower that keeps up. `aNodeThatHasLostOnlyTheLeaderStillShowsAClientItsOwnCommits` failed on 12 of 12 seeds before. In a run of about 20 such cuts on each commit, the misses fell from 57 to 2. |
| Those two came 0.6 s after a cut was lifted, returned within 11 ms, and lagged up to 0.18 s. Both had a timeout of 0.9 s. | From reading the code: that wait needed over 100 ms of patience, and such a client's first try has 84 ms. So would any with a timeout of up to about 1 s. | Since db35a95 such a first try fails and is repeated. The same test covers it. One run of 18 such cuts broke the rule nowhere, and the misses during the cuts, which the judge allows, fell from 396 to 2. |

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
| Machines | 5 machines of two cores, 6 | All, for 4 minutes | Power loss that drops unsynced writes: twice on one machine, and once on all. Five partitions, one of them one-way and two between two machines only, a pause, splits and moves. |

**The judge** applies each branch's commits, in the order of their stamps, to a model of its own, and compares every read
with it. It works out merges itself. Link lists are compared by their length and a 62-bit hash. `Branch.read` gives no stamp, so its
result must equal some state that is neither too old nor from the future. A lost reply counts as `resolve()` said. Sums, write skew
and phantoms are also judged without stamps.

One limit was corrected before the last runs. A read that left out own commits had to have waited 90% of half its timeout, and one
had waited 87%. The client keeps up to 250 ms of the timeout back, so the limit is now 95% of half of the rest.
The third model found that **less strict than the documents**, which named no such reserve: for a timeout of 0.9 s it asks for 0.32 s, and
they asked for 0.45 s. Since db35a95 they name it. For the other timeouts it is stricter than before. So the results list the waits themselves. The rule also
excuses a read without asking whether a shard lacked a leader, or whether a fresh replica could be reached.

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

On commit db35a95 **every promise in the list held in the five runs**, and in one more hot run, with 215,641 transactions and no fault
but cuts between two nodes. On 7d18db9 and f699070 the five runs had held too, and further hot runs had shown the last two findings above.

The judge caught 22 of the 24 falsifications. The history had no material for the strong read without a majority, and the stale read with
a fixed snapshot went unnoticed, for a reason that was not established. The same judge caught both on f699070.

| | Five | Wide | Hot | Links | Machines |
| --- | --- | --- | --- | --- | --- |
| Transactions | 203,976 | 180,772 | 147,058 | 219,951 | 200,399 |
| In the median second, and the best | 893, 1,508 | 819, 1,649 | 661, 1,838 | 968, 2,638 | 823, 1,288 |
| P1: commits | 59,742 | 52,861 | 74,906 | 57,550 | 57,661 |
| P1: unknown outcomes, resolved | 31 | 61 | 27 | 42 | 39 |
| P2: strong commits judged at their stamp | 13,418 | 11,750 | 33,417 | 10,659 | 13,592 |
| P2: strong, and weak, commits on the hot entities of `main` | 2,706, 6,984 | 2,376, 7,132 | 7,205, 20,385 | 3,400, 3,110 | 2,537, 7,843 |
| P2: strong snapshots judged for freshness | 26,166 | 22,958 | 46,229 | 22,695 | 25,810 |
| P2: calls made without a majority | 21 | 85 | 81 | 27 | 20 |
| P2: worst overrun of a timeout | 0.37 s | 0.12 s | 0.01 s | 0 | 0 |
| P3: reads compared at a stamp | 352,397 | 321,857 | 473,960 | 239,827 | 357,479 |
| P3: Java's lists of 64 links or more | 111,799 | 97,329 | 13,365 | 150,929 | 104,684 |
| P3: sums audited | 16,813 | 15,771 | 38,794 | 3,867 | 17,417 |
| P3: refusals judged | 4,972 | 4,659 | 1,369 | 2,347 | 5,477 |
| P4: weak reads while connected | 80,730 | 78,177 | 42,257 | 89,682 | 90,869 |
| P4: their worst lag | 0.55 s | 0.44 s | 0.20 s | 0.37 s | 0.34 s |
| P4: served by a cut-off node | – | – | – | 87 of 87 | – |
| P5: forks | 300 | 289 | 117 | 205 | 322 |
| P5: transactions that read them | 21,995 | 20,080 | 42,728 | 18,388 | 23,012 |
| P6: passes | 61 | 61 | 47 | 43 | 60 |
| P6: cycles collected, and revived | 206, 155 | 209, 140 | 22, 14 | 24, 16 | 228, 154 |
| P7: syncs finished, and killed | 30, 9 | 25, 9 | – | – | 27, 13 |
| P7: transactions that read mirrors | 8,759 | 8,752 | – | – | 10,054 |
| Merges, and of those crossed | 269, 115 | 621, 378 | – | 75, 0 | 594, 367 |
| Splits, and changes of a replica set | 3, 16 | 3, 27 | 3, 4 | 1, 0 | 3, 3 |

Within the judge's rules, but worth knowing:

- With no fault on, 4 weak reads in the six runs left out own commits after 0.35 to 0.50 s. All had a timeout of 0.9 s, so two fell short of half of it, within the client's reserve.
- During cuts and losses of a majority, weak reads were up to 11 s old. On 7d18db9, three were 113 s old after a power loss on all machines.
- Merges waited up to 178 s around faults. Two crossed pairs were still waiting when their runs ended, and were not judged further.
- A transaction that names a missing entity and then creates it, or links from one to what it then deletes, can be refused
  with `AlreadyExists` or `StillLinked` instead of `NotFound`.

## Not checked

- Scale. The graph has a few hundred entities and about 20,000 links, and the hot entities took some tens of strong commits a
  second. So this says nothing of hubs with millions of links, a long pass, or a fork's cost.
- Wrong clocks and the release's folders, which the first check covered on commit 991da38.
- `import`, `export`, backup, tokens and roles, the limits on sizes, and overload.
- The order of links in a list, eviction from the client's cache, and a branch id that is used again.
- Own commits in weak reads while a fault is on, and a cut-off node's weak reads on separate machines.
- On this commit, power loss on slowed disks or with a machine left down, which f699070 passed.
- Corrupt or full disks, and a disk rolled back in place.
- Leases that run out, and `resolve()` after an hour.
- Merges through a third branch, and those that keep an entity which the source deleted.
