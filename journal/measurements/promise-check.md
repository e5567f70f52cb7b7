# An independent check of the promises

`./branchgraph torture promises` is the check. [docs/torture.md](../../docs/design/torture.md) has its list of promises, its work and its rules.
A model that wrote none of the store made the list from the promises, the interface and the pages under `docs/`, and wrote the
new clients and judges. Two earlier checks, described [at the end](#the-earlier-checks), were thrown away after use. [The check of 0.7.0](#the-check-of-070) was [repeated after the last fixes](#the-repeat-after-the-last-fixes).

## The repeat after the last fixes

Another model, which wrote neither the store nor [the check of 0.7.0](#the-check-of-070), read that check's judges against the promises and the guarantees, and then ran it once on c4bcd7a7.
**P1 to P7 held, and no answer was wrong.** The check still exited with a failure, for [two objections](#its-two-objections).

### Rules that were made stricter first

The check's author had eased some rules after reading records. These changes were made before the run.

| Rule | Before | Now |
| --- | --- | --- |
| Errors of `--json` | `NodeLost`, `CutOff` and `Contended` passed for `Unavailable`. | They are violations, also from `import`. |
| A snapshot is over 5 s old only in a cut | Any cut excused every client. So did two nodes' deaths within 8 s, even one after the other. | A cut of one node or link excuses only clients that are confined to its ends. Others need two nodes down or cut off together, give or take 3 s. Lost replies to clients excuse nobody. |
| A starved machine | It excused missed deadlines, and also old snapshots, though overload must end in `Unavailable`. | It excuses nothing. The probe never found the machine starved in this run. |
| An old copy of a branch's name | Allowed on a node that is cut off. | Unchanged, since the guarantees allow it. When the cluster is cut in halves both are excused, as the record does not say which has the catalog. |

Dead nodes still count as a cut. The guarantees define a cut as a node that takes no connection.

### The run

It took 756 s on 18 cores of a machine with 32, at a load of 17 to 49 when the parts ended.

| Part | Transactions | Commits | Other calls | Faults |
| --- | --- | --- | --- | --- |
| Core | 66,593 | 31,235 | | 39 |
| Wide | 137,810 | 101,672 | | 47 |
| Cuts | 17,896 | 9,241 | | 7 |
| Features | 24,091 | 9,979 | 3,717 | 58 |
| Imports | | | 777 | 45 |
| From 0.6.0 | 58,308 | 26,792 | 5,632 | 47 |
| From 0.4.1 | 46,246 | 21,397 | 1,294 | 47 |
| All | 350,944 | 200,316 | 11,420 | 290 |

| Promise | Cases | Verdict |
| --- | --- | --- |
| P1 | 4,290 | Held, with 345 tries without a majority and 878 unknown outcomes |
| P2 | 1,630,724 | Held |
| P3 | 622,623 | Held |
| P4 | 257,350 | Held. All 470 old snapshots passed the stricter rule, and the worst lag otherwise was 2.0 s |
| P5 | 203,413 | Held |
| P6 | 4,512 | Held. 215 looks found a cycle gone |
| P7 | 1,626 | Held |
| Merges, diffs, digests | 439 | Held, with 257 merges |
| `merge B@WHEN`, rebase | 260, 126 | Held, with 87 merges and 63 rebases |
| Log, watch, history | 131,266 | Held |
| Files and arrays, labels, rules | 415, 6,890, 707 | Held |
| Import | 779 | The data of all 33 imports held. The 22 by this build carried on. One of 11 by the command of 0.6.0 did not |
| Backup | 33 | Held, with three restores |
| Bolt, the command line | 1,011, 120 | Held |
| Healing, upgrades | 192,413 | Held |
| Only documented errors | 363,020 | Held |

The judges named all 42 planted flaws. None of those tests the stricter rules themselves.

### Its two objections

| Symptom in the record | Whose | Cause |
| --- | --- | --- |
| In the upgrade from 0.6.0, an import ended in `Unavailable`, with no majority of a shard, while one node was paused and the cluster cut in halves. Running it again finished it. | The product's, in the old release | That part imports with the command of 0.6.0, which lacks the retries of c4bcd7a7. The record does not name the call that failed. In the staged 30 s without a majority, 8 of 8 imports by c4bcd7a7 carried on, where 3 of 8 had given up. It is a [known issue](../../docs/reference/known-issues.md#clients-and-bolt) of the old command. |
| In the upgrade from 0.4.1, a client was still at work 75 s after the last fault, so the check called itself incomplete. | Very probably the check's | The client's other threads had ended. One of its two slow readers began a transaction 89 s before it was killed. Those sleep for up to 48 s after each of three reads, which exceeds 89 s about one time in four. The record has only finished transactions, so it cannot rule out a read that hung. That reader writes nothing: every commit was resolved, and the final reads and `check` passed. |

### What the repeat did not check

- All that [the first run did not](#not-checked).
- Commits after c4bcd7a7. When this was written, the only one of code was f2795202, on the Python client's signals.
- `scan(inherited=False)` on copies, which 8c2b36ff fixed, and the division of a hot fork, which this load is not built to cause.
- Three rules keep some slack. A call with a timeout of 5 s may take 7. A watch may end in `Expired` at any age. A refused transaction of several edits that creates or deletes may give `NotFound` or `AlreadyExists` if any refusal was true.

## The check of 0.7.0

A model that wrote none of the store listed the promises from the brief, the guarantees and the guides, recorded real clients on real nodes, and judged the record.
The judges are Python programs that import nothing of the product or of `torture`. Only "replicas agree" rests on the product's `check`.
The part for plain transactions was adapted from a model's check of 0.4.0. The programs are not in the repository.

### Method

Two faults at a time were drawn from: a kill of one, two or all nodes; an orderly stop; a pause or stutter; a cut of a node, a link, one direction or half the cluster; lost packets,
resets and lost replies; an empty or an old disk; a split, move or retirement; and a kill of the sync partner. Retention was 20 or 40 s, so collection ran throughout.

| Part | Nodes | Work | Transactions | Commits | Other calls | Faults |
| --- | --- | --- | --- | --- | --- | --- |
| Core | 5 | Python and Java: reads, edits, forks, tags, merges, collection, sync, log, watch | 42,928 | 19,217 | | 54 |
| Wide | 5 | `main` on 18 shards, and floods of pipelined adds | 111,964 | 88,715 | | 57 |
| Cuts | 3 | Cuts of 15 s and frozen majorities, with a read and a commit through each node every 200 ms | 20,007 | 10,215 | | 9 |
| Features | 5 | Files, arrays, labels, rules, `merge B@WHEN`, rebase, Bolt, the command line, export, backup, restore | 5,105 | 1,798 | 1,648 | 39 |
| Imports | 4 | Loads by files of 52,000 rows, whole and in two parts, some killed and run again | | | 1,039 | 40 |
| From 0.6.0 | 4 | Old and new clients through a rolling upgrade, with the features by the old client | 31,216 | 14,155 | 3,222 | 41 |
| From 0.4.1 | 3 | The same, with the features after `upgrade finish` | 27,201 | 12,318 | 14 | 17 |

In an upgrade, one node went back to the old release once, one was killed instead of stopped, and faults came between the steps.
The figures are of one run on dc6a3e49, on 12 cores of a machine with 32 and a load of 30 to 110. The last part ended early, just after `upgrade finish`, when a call of the check's own
timed out in some seconds in which all three running clusters nearly stood still. That left 17 commits unresolved. That part was then run alone to its end: 58,550 transactions, 27,024 commits, 1,621 other calls and 41 faults.
Its one objection was a deleted branch that a client, confined to one node, found by name during a one-way cut. The guarantees allow that if the node was the cut-off one, which the record did not note. It does now.

The features were also run again, with 21,054 transactions, 38 merges of a stamp, 30 rebases and 46 faults. No answer was wrong, and one import of 8 gave up as described below.
One snapshot took 52 s to refill an old disk there, which was not traced. The table has neither of these two runs.

### Verdicts

A case is one rule applied to one recorded call, so a call can count several times.

| Promise | How it was judged | Cases | Verdict |
| --- | --- | --- | --- |
| P1 | No commit is acknowledged without a majority (456 tries). Each of 1,574 unknown outcomes resolves, and the answer stays. A lost commit shows under P3 | 5,641 | Held |
| P2 | Strong reads are replayed at their commit's stamp, and have all that was acknowledged. Refusals were true, calls end in time, and links at a hub never conflict | 919,842 | Held. Broken before 92e54632, below |
| P3 | Every read equals a model that replays the commits up to its stamp. Stamps are unique, and rise for each client | 419,843 | Held |
| P4 | A snapshot lags by at most 5 s or says so, and is old only in a cut. Reads go on on both sides (790), and converge. The worst lag otherwise was 2.0 s | 149,021 | Held |
| P5 | A fork reads as its parent at the fork point, plus its own commits (414 reads), and its stamps lie above that point | 147,863 | Held |
| P6 | Cycles are cut loose and then left, linked, kept or held. 167 looks found one gone, none in part or early, and all 75 saved ones stayed | 3,906 | Held |
| P7 | Mirrors equal the model at their stamp and never go back, through 45 syncs, and 5 exports that were each applied again | 1,474 | Held |
| Merges, diffs, digests | 154 merges land once, and the replay includes them | 297 | Held |
| `merge B@WHEN` | 9 merges of files, arrays and props, while the source is written on, bring exactly that snapshot, and the log names it | 27 | Held |
| Rebase | 11 rebases beside a writer keep all its acknowledged commits | 22 | Held |
| Log, watch, history | Each commit once, whole and in order | 80,955 | Held |
| Files and arrays | Reads of 5 files and 18 chunks equal the model of 1,124 tries to write. Blocks are used again while the collector removes chunks | 148 | Held |
| Labels | Whole and current through each node. A copy has the commits before its labels | 4,064 | Held |
| Rules | 133 proposals race for one code or the two directions of a link. No snapshot breaks a rule, and all 32 refusals were true | 209 | Held |
| Import | 14 loads by files show all rows or none, and equal their files, also on a mirror and after later faults. So do 12 imports by commits at their end | 1,019 | The data held. One of 26 did not carry on, below |
| Backup | Two restores of backups that were made under faults equal the model, with labels and rules | 20 | Held |
| Bolt, the command line | Each entry of a ledger takes the next number. Acknowledged ones last, in real-time order, and refused ones are absent | 431, 65 | Held |
| Healing, upgrades, errors | No node stops by itself, `status` gets healthy, `upgrade finish` succeeds, and calls end only in documented errors | 377,035 | Held |

The judges were then given 42 copies of these records, each with one planted flaw, such as a lost commit, a stale read, half an import, a cycle past a rule or a merge that took later commits. They named all 42 under the right rule.

### What it found

| Symptom in the record | Cause | Outcome |
| --- | --- | --- |
| **In an upgrade from 0.4.1, commits without a condition raised `ConditionFailed`:** 3 of 59,904 transactions, and a fourth whose condition held. | [Failures changed their kind](../bugs/replication/failure-kinds-shift-in-an-upgrade.md) between releases. | Fixed in 92e54632. Staged on three nodes, a false `require` through the node of the other release gave `Unavailable` before, and gives `ConditionFailed` now. |
| An import ended in `Unavailable` while two nodes were down, though it should carry on. | Its lookup of the branch, and of the stamp at which a comparison begins, are not retried. Staged, 3 of 8 imports gave up in 30 s without a majority. | Fixed in c4bcd7a7. |
| `--json` gave the error `NodeLost`, which no page names. | The command prints the class's name, also for the private kinds of `Unavailable`. | Fixed in 970aa783. In this run the judge took those kinds for `Unavailable`. |
| On 7c904327, three weak reads had the greatest age 5 to 11 s after the last fault. | Probably the slow comparison of shards after all nodes had restarted, a known bug. | 23bf535f fixed that, and the run above had none. |

### Wrong guesses

- The first imports showed rows in part. They ran in a fork of an empty `main` that was filled later, and such an import rightly commits. Loads by files now have a cluster of their own.
- A run showed 97 wrong reads on one fork. A Java client's resolver had died at its start, so the model lacked commits. The verdict now says when a record is incomplete.
- The judge allowed old snapshots only in cuts by the firewall. Two dead nodes are a cut too, since they take no connection. It now allows them then, and still not beside one.
- 55 commits outlasted their timeout, all within the same 13 s, while two other clusters also failed to heal within 105 s. The machine was probably starved, and the run above had none.
  The check now probes its machine, and counts missed deadlines apart while the probe is slow. It excuses no wrong answer.

### Not checked

- Real power loss, damaged or full disks, wrong clocks, boots, `revive`, separate machines, TLS and S3.
- Rights, quotas, `cancel`, changes of retention, limits on sizes and memory, the console, and export to tables.
- Cypher beyond a few queries, indexes, frames but for the imports' rows, picks, reverts and resets, and merges' conflicts other than by `prefer`.
- Files from Java, xarray's appends, and stores across branches. Neo4j's JavaScript driver.
- An upgrade from 0.5.0, and old partners.
- Scale. The graphs were small, and the cluster made at most some hundred commits a second. Merges of files, rebases and restores have only the few cases above.

## Why it is kept now

The earlier checks found five wrong answers that the campaign and `torture` had missed, and the next five were found by users'
scripts: in merges beside the collector, restores, pipelined reads, handles of deleted branches, and weak reads during cuts. The tests in the
repository did none of those things under faults. A check that is thrown away starts from a fresh reading, but protects no later commit.

| Choice | Other options | Why |
| --- | --- | --- |
| It is a scenario of `torture`. | A program of its own. | The nemesis, the recorder and the replay would exist twice. What makes it independent is that the judge uses only the JDK, which a test enforces, and who wrote it. |
| The campaign runs the same studies, through an interface of seven calls. | Adding merges to the campaign's own replay. | A merge does not tell its caller which stamp of the source it took, so a replay with a busy source has to guess. A study owns its entities, so the judge needs no stamps: it keeps whole versions, as Git does, and finds the bases itself. What a merge does to other entities on `main` still shows in the replay. |
| A restore is a step that changes nothing in the model. | Comparing digests. | Equal digests say nothing of merge bases, tags, or what the collector did. The merges that follow do. |
| The collector's removals are not in the model. | Recording them. | No merge may treat them as a change, so a model without them gives the right conflicts. |
| Forgeries are made of each run's own history, and each changes an event for which the change is certainly a violation. | Fixed small histories alone. | Those are in `VerdictTest`, but do not show that a real history has the material. One forgery of the last check went unnoticed and was never explained. A stale read of a value that had not changed is no violation, so the choice of the event is a likely cause. |
| A cut excuses only the client that is confined to the cut-off node. | Excusing everyone during a cut, as `torture` did. | That hid the misses of own commits. |
| Each client also begins a transaction every 50 ms. | Only clients that wait for their answers. | They are all stalled when a fault begins. In a run with two cuts and two frozen majorities, 3 transactions ran wholly without a majority. In a similar run with the beat, 1,575 began without one. |

## It fails on the release

On 5f1a0a3, 45 s with `--faults partition,partial,pause-majority --seed 1`, before the beat was added:

| Promise | Broken | What was seen |
| --- | --- | --- |
| `collection` | 13 of 185 | After a merge, a reachable cycle had 1 or 0 of its 6 records. |
| `merges` | 12 of 91 | Conflicts over entities that only the collector had touched. At least one of the 12 was the model's mistake, below. |
| `restores` | 1 of 2 | No tag, protection or time to live. |
| `deleted_branches` | 143 of 220 | Calls acted on the next branch of the name. |
| `lag`, `own_commits` | 1 of 8,538, and 2 of 8,263 | A client that reached every node got a snapshot 5.5 s old during a cut. |
| `no_surprises` | 416 | Those shown were pipelined reads of several pages that failed because a commit followed. |

## What it found in the fixes

| Symptom in the record | Cause | Outcome |
| --- | --- | --- |
| After a restore, a merge deleted a cycle that the target reached or held: 10 of 100 campaign seeds, and on real nodes. | The record that tells a sweep from a user's deletion was not in a backup. | Chunks carry it now. |
| The same without a restore: one of 100 seeds in which every study holds a cycle, and once on real nodes. | The collector raises and lifts its flags with blind writes, under the key of that record. In the seed, it had become a tombstone. | Open when this was written. |
| 79 of 16,362 weak reads gave an age below their lag, after elections. | Stamps then run ahead of the clock. | The age counts that lead now. 7 of 61,812 reads still gave 0 ms and lagged by some milliseconds, so only the rule about 5 s is judged. |
| A merge did not carry the kept mark, and a later one reported a false conflict. | The mark was added before merges knew of it. | Merges carry it. |

## Results

One whole run, on 3 nodes of a machine with 32 cores and a load of 50 to 80, took 7 minutes and had each of the 14 faults that 3 nodes allow.
It was made on 6d0fe11 with `--seed 6`. Only the ages above were objected to, so it did not go on to its forgeries. A run of 25 s with cuts and a frozen majority caught 31 of 31.

| Promise | Cases | Promise | Cases |
| --- | --- | --- | --- |
| `outcomes` | 12,936 | `own_commits` | 51,157 |
| `majority` | 957 | `partition_reads` | 9 |
| `serializability` | 62,636 | `forks` | 56,779 |
| `freshness` | 50,675 | `deleted_branches` | 1,957 |
| `snapshots` | 73,967 | `collection`, `garbage` | 835, 907 |
| `stamps` | 66,721 | `mirrors` | 3,974 |
| `pipelining` | 2,569 | `merges` | 332 |
| `lag`, at worst 1.4 s | 52,362 | `restores` | 33 |

Within the rules, but worth knowing: one merge waited about two minutes after a cut, probably for an abandoned try of the opposite merge. And `restore` is refused while the backup's
stamps are ahead of the new cluster's clock, which they can be for a second or two.

## Wrong guesses

- The model first counted a conflict over the link that holds an entity as one over the link's source. Where two bases differ
  in whether the entity exists, the store rightly lists both. They now count as one.
- A run with every fault stopped for good after `corrupt` and, two faults later, `unseen-old-disk`. Nothing had read the damaged block in
  between, so two disks of three were set aside within 8 s. That is outside the fault model, and `torture` had always allowed it. `corrupt` now ends
  with a `check`, which reads the replicas. It shows that damage which nobody reads is a fault in waiting, since no node scrubs by itself.
- One run showed 607 commits without a majority. The shell that had started it ended during `pause-majority`, and the nodes' logs show both frozen
  nodes waking and stopping in that second, as the kernel makes an orphaned process group do. The judge was right about what it saw.

## The earlier checks

Both were model-written, shared no code with the store, and ran Java and Python clients on up to five machines. Their method and figures
are in this file at commit 5f1a0a3.

### What the first check found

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
drop changes too, and such merges now [take turns](../design/merge.md#merges-that-cross).

### What the second check found

| Symptom in the record | Cause | Outcome |
| --- | --- | --- |
| A fork raised `Expired`, and was there. | Probably it was sent twice, and its stamp left retention between the two. The stamp is checked before the receipt. | A change with an unanswered try raises `OutcomeUnknown`, whatever its repeat is told. Not seen since. |
| With no fault on, weak reads missed their client's own commits after a stall of an eighth of the timeout. | The node waited half of its time, but a client's first try gives it only a quarter. | A first try that runs out of time no longer drops back below the client's commits. |
| One writer that set three hot entities without reading them cut strong transfers from 488 to 171 a second. No answer was wrong. | Probably its prepare on one shard and a turn on another waited for each other. | A prepare waits only briefly for a turn. The check did not time this again. |
| Ten weak reads missed their client's own commits, 0.2 to 0.6 s after a cut between two nodes was lifted. They lagged up to 0.71 s. | The first guess was that the judge counts the cluster as connected too early. But a node that had lost only a shard's leader dropped back at once, though a follower within its reach was about to be fresh enough. | It now waits for a follower that keeps up. `aNodeThatHasLostOnlyTheLeaderStillShowsAClientItsOwnCommits` failed on 12 of 12 seeds before. In a run of about 20 such cuts on each commit, the misses fell from 57 to 2. |
| Those two came 0.6 s after a cut was lifted, returned within 11 ms, and lagged up to 0.18 s. Both had a timeout of 0.9 s. | From reading the code: that wait needed over 100 ms of patience, and such a client's first try has 84 ms. So would any with a timeout of up to about 1 s. | Since db35a95 such a first try fails and is repeated. The same test covers it. One run of 18 such cuts broke the rule nowhere, and the misses during the cuts, which the judge allows, fell from 396 to 2. |

## The check in the repository

`torture promises` on 6b6ea9e, with seed 1771982841, judged 170,933 transactions under 25 faults, with 194 forks, 718 syncs and 14 backups.
Every promise held. It ran on three nodes of one machine, so without moves or real power loss.

## The check of 0.3.0

The store, the request path, the log's writing and idle shards had just been rewritten. A model that wrote none of that listed the promises again,
and compared the list with what `torture` judges.

| Promise that `torture` does not judge | This time |
| --- | --- |
| The Python client, `commit_async`, and `add` on real nodes | Judged, by a second program |
| Forks and weak reads of resting shards, which `torture` keeps awake; wrong clocks | The same |
| A store that flushes and compacts all the time | The same |
| Upgrades, the migration, and older releases refusing the folder | The same |
| `require`, splits under `add`, moves | Only in the simulation |
| Real power loss, slow disks, separate machines, `revive`, tokens, import and export, limits on sizes, the 60 s lease | Not checked |

### Method

The second program was model-written in Python, shared no code with the store or with `torture`, and was not kept. It ran three real nodes. Each commit set
and added to one or three of eight cells, and created an entity with content and a link. One client used any node, and three were confined to one each.
The judge replayed each branch and its ancestors in the order of stamps. It checked every read, the final entities and links, strong reads at their commits,
freshness, the 5 s bound, `snapshot_age`, and that a cut-off node commits nothing and serves weak reads. It caught each of nine doctored histories in every run that ended.

| Mode | Work | Faults |
| --- | --- | --- |
| Rest | Only weak reads for 5 to 7 s, so that shards rest. Then a fault, and forks and commits within 2.5 s of it. | Kills, pauses and cuts, with wall clocks off by 3 s, 20 s or an hour either way, through `libfaketime` |
| Heavy | Up to 1,024 commits under way, `--store-mib` of 4 to 16, and `torture --config` beside it | Kills of one node or all, a wiped disk, a cut |
| Upgrade | The heavy work on an old release, with tags, a merge base, a mirror and a backup | All nodes killed under load, and each again as its migration writes its first table |

All runs shared 16 cores with each other and with builds, at a load of 50 to 130 on the machine. So they reached hundreds of commits a second, and not thousands.

### What it found

| Symptom in the record | Cause | Outcome |
| --- | --- | --- |
| **Two shards' safe stamps stood still for over four minutes,** from before the first fault, with 7,263 prepares undecided. | Adds are summed in the order of their commits' stamps. One that waited for an earlier prepare was not woken when that turned out to commit later, so the two waited for each other. After 2 s a decision was dropped, and recovery, which takes 256 at random, seldom met the first in line. | Fixed in 30a7890c. A decision stays in line, and wakes when its rival's stamp is learned. `addsThatCommitInAnotherOrderThanTheyPreparedNeedNoRecovery` failed on 12 of 12 seeds before. |
| With that fix the line moved, but the lag still reached 130 s, and a backup beside it failed. | A commit is acknowledged before it is decided, and each decision walks all its rivals. Nothing slowed the clients down. | Fixed in f7dcf7be, by a bound of 256 undecided prepares on a prop. `status` then showed 2.4 s under the same work. |
| **In two of three whole runs of `promises`, a study got no result for three minutes,** through several faults and the gaps between them. Other merges went through. | Not established. Both studies merged with `main`, and the first was about to merge the busy `main` into its fork. The second's last try ran into its timeout of 10 s. Probably the merge was too slow for one call on the starved nodes, while too small to become a job, and each try began again. | No answer was wrong. The probable cause has [since been fixed](../bugs/merge/merge-starves-on-busy-target.md), but these runs were not repeated. |
| In both heavy runs with a fix, readers confined to the majority's side got one answer or none in the last 5 s of a cut. | The nodes were overloaded. No answer was stale. | Open. At rest the same readers got about 300. `LoadedPartitionTest` tries the same in the simulation, with 1,024 commits under way, and does not show it: one reader got 105 answers in those 5 s. The real run has not been repeated. |
| In one cut at rest, the reader on the cut-off node got no answer, and in others only a few. | It also asked for forks that were made during the cut, which that node cannot know, and waited 4 s for each. | The check's own mistake. Without those forks it got about 200 answers in 5 s, in each of four cuts. |
| After the upgrade from 5f1a0a3, `resolve()` of an earlier commit never answered. | From reading the code: a handle from that release has no generation, and the new nodes refuse it. | Open. The program then put the generation into its questions, and all 287 were answered. Resolve such commits before the upgrade. The refusal is left as it is: ids are used again, so without a generation a node could say "never committed" of the wrong branch. |

The first guess about the stall was the resting shards, which were new. But 0d5f13b stopped answering under the same work too. Neither the campaign nor `torture` keeps
hundreds of adds across shards under way.

### Runs

| Run | Commit | Commits | Faults | Result |
| --- | --- | --- | --- | --- |
| `torture promises`, seed 1899297172 | 5c50e097 | 69,185 | 38, the partner's included | Failed, by the merge above alone |
| The same, seed 224003824 | 30a7890c | 63,452 | 38 | Held, with 31 of 31 forgeries caught, and a lag of at most 1.9 s |
| Rest | 5c50e097 | 156, with 52 forks and 40,079 reads | 15 | Held, with a lag of at most 0.8 s |
| Heavy | 5c50e097 | Not counted | 4 | Stalled |
| Heavy | 30a7890c | 38,030, and 6,460 from Java | 5 | The backlog and the starved readers. No wrong answer |
| Heavy | Both fixes, on 42b29bb1 | 37,762, and 7,396 from Java | 4 | The starved readers. No wrong answer |
| Upgrade from 0d5f13b | 30a7890c | 34,312 | 2, and 9 kills of starting nodes | Held |
| Upgrade from 5f1a0a3 | Both fixes, on 42b29bb1 | 15,646 | 2, and 3 such kills | Held |
| The campaign, 1,200 seeds from 81700000 | 5c50e097 | | | Held |
| The campaign, 600 seeds from 93400000 | Both fixes, on 42b29bb1 | | | Held |
| `torture promises`, seed 738113391 | Both fixes, on 42b29bb1 | 51,687 | 38 | Failed, by such a merge alone |
| Rest | Both fixes, on 42b29bb1 | 197, with 53 forks and 52,133 reads | 20 | Held, with a lag of at most 0.8 s |
| `torture promises --seconds 90 --faults partition,partial,pause-majority,kill-all,kill,split`, seed 62522122 | f7dcf7be | 4,873 | 10 | Held, with 31 of 31 forgeries caught |
| Rest | f7dcf7be | 170, with 54 forks and 44,728 reads | 16 | The cut-off reader above. No wrong answer |
| Rest, with cuts only and the corrected reader | f7dcf7be | 47, with 17 forks and 17,273 reads | 4 | Held |

No run had every fault on f7dcf7be itself, which has five more commits, on weak reads' ages, times and the catalog's copy.

After each upgrade, the digests at five tags were equal, a merge used its old base, the next sync sent two records, and the old backup restored.
Both old releases refused the upgraded folder, and changed none of its files.
