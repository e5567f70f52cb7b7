# Votes after a start, and changes of members

## The problem

A review of 0.2.0 reproduced four faults in the simulation, each with one bad disk or none.

| Fault | Seeds | Cause |
| --- | --- | --- |
| A power cut, with the leader's disk short of its last write, lost an acknowledged commit | 7 of 20 | A witness stored a count only with its own next write, so nobody remembered the last one |
| A restored folder took a learner for its witness | 9 of 10 | Any sender counted |
| A member whose log ended in the middle of a move never voted again | 10 of 10 | Witnesses were counted against its own log's voters |
| A node that lost its disk twice stopped a shard for good | 10 of 10 | Add first, remove afterwards: four voters, two of them lost |

The first shows the flaw of [counters](old-disks.md): they are second-hand, so they are always one write late unless every
acknowledgement waits for another sync. The entry itself was on a sound disk all along, and nobody asked for it.

## Options

| Option | Outcome |
| --- | --- |
| Treat a log that ends before `synced` as outdated | Mends the one test. `synced` is not synced, so a real power cut can take it too. Not built. |
| Turn thrift off | 0 of 20 seeds, but only since the third copy usually exists. A slow follower brings the loss back. |
| Store a count before it is relied on | A second sync in every commit. Not built. |
| Ask the others for their terms and logs, as the recovery of Viewstamped Replication does | Built. Nothing is stored, and no trace is needed. |
| The same, and delete the counters | Considered, and not built. A leader would have to take back acknowledgements, and after two faults a returning witness would diverge without a word. They stay as the means to find an old disk out, and no election rests on them. |

## What the search found

`OldDiskModel` runs the real `Inquiry` in a model of Raft. The first rule passed with fixed voters, and every failure but one came from a change of them.

| Bounds (members, founders, elections, proposals, changes) | Counterexample | Answer |
| --- | --- | --- |
| 3 2 2 0 2 | Two voters add a third, which commits with the disk that then forgets. No witness has heard of it | With one or two voters, always wait 1.5 s for strangers |
| 3 2 2 0 2 | That third has already appended the removal of the forgetful member, and so never writes to it | Greetings and pre-votes also go to a member whose removal is not known to be committed |
| 3 3 2 1 1 and 4 4 2 0 1 | The newest log has an uncommitted removal, and the removed member stands on the forgotten vote | Testimony names such members, and they are asked too |
| 5 5 2 0 0 | Three of four others answer, and the silent one is a candidate with the forgotten vote | A doubted folder waits for every voter. The count that 0.2.0 used was wrong for five |
| 4 3 2 0 1 | A learner is ahead of all voters, and one voter has its stale promotion: no leader | The model was too free. A real leader takes a learner only after its first commit |

Two more rules came from reasoning, and the test shows that the search fails without each: a learner's log sets no floor, or a doubted group would
wait for a log that cannot win; and a new voter's copy counts only from the entry that promotes it, or it could hold the one good copy and not know that it may stand.

With all rules these bounds pass. "5 5 2 0 0" did not fit in 8 GB, and "4 3 2 0 2", a whole move with two elections, was not run to its end.

| Bounds | States |
| --- | --- |
| 3 3 3 0 1 | 2,601,275 |
| 3 3 2 1 1 | 1,308,890 |
| 3 2 2 1 2 | 3,410,411 |
| 3 1 2 0 3 | 955,200 |
| 4 3 1 0 2 | 782,653 |
| 4 3 2 0 1 | 5,346,181 |
| 4 4 2 0 1 | 8,730,914 |

## Replacing a member

Removing a lost member in the catalog first would give up a node that may yet return, for the whole time of the copy. So the leader
catches the joiner up first, and removes the leaving member only just before the promotion, and only if it is silent.

The first version of that stopped a shard in 1 of 80 seeds of the campaign with the new faults. One voter was lost, the leaving one was down for two seconds, and the leader,
which had not stepped down yet, removed it. That left itself and the lost one. Now any change needs a fresh answer from a majority of its voters.

A counter of answers in `FollowerProgress` made `SearchTest` run out of memory, since it made the states endless. The read rounds serve instead.

## What it costs

A member that restarts while a peer is down waits 1.5 s, where a refused connection used to end the wait. That shortcut let two nodes go on a moment before the witness
had started. Only the founders of a new shard keep it.

A sync no longer writes a record of hearsay or makes a system call for `synced`, which is mapped. Each record has 16 more bytes, for the commit index. An idle group sends no news.
The effect on speed was not measured. `synced` stays, since it turns a rotted last batch with the witness down from a loss into a wait.

## Found on the way

`LivenessTest` met a leader with a slow disk that was cut off from one follower. Every commit waited for its disk, and it never
stepped down, although the other two could have gone on. It now does after seven ticks.

`RaftLog.await` was suspected of reporting a change as done from a later leader's entry. By reading it could not: a deposed leader's commit index stands still, and
the wait before a change returns at once. But it did read the shared log after its term had ended, perhaps below a new base. It now rests on the term's own `RaftLeader` alone.

A seed of the campaign halted a learner of the catalog. It had heard a count that a voter's disk then forgot, and the voter, which waits only for witnesses, had
leapt over that count and told it so. Nothing was lost, since every voter had testified. Such a start now leaves no gap.

## The seal's override

The seal has since [moved into memory](boots.md), and `retire --lost` has replaced this.

Deleting `seal-*` did not work under `chown -R`, which looks like `cp -a` over `synced`. A file that the operator creates would come back with every backup
taken meanwhile. So `synced` notes that the seal is broken, and that note with no seal beside it is the operator's word. It is gone after one start.
