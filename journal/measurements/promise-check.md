# An independent check of the promises

`./branchgraph torture promises` is the check. [docs/torture.md](../../docs/design/torture.md) has its list of promises, its work and its rules.
A model that wrote none of the store made the list from the promises, the interface and the pages under `docs/`, and wrote the
new clients and judges. Two earlier checks, described [at the end](#the-earlier-checks), were thrown away after use.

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
