# Checking our own consensus

## The problem

The simulation ran a Raft of its own, with instant elections and a disk that never tore, so it said nothing about the
product's consensus or log. A core that we wrote ourselves needs more evidence than a library. These checks were written by
a model that had not written that core.

## Choices

**The log's files are behind a small interface.** An in-memory `FileSystem` does not know what was synced, which is the point.

**A job for the disk runs at one instant**, somewhere in its delay. Running jobs in fibers would also interleave them, but `Wal`
parks real threads. To get half-done jobs all the same, a crash runs one waiting job until the disk's nth operation fails.

**The search** first kept every set of messages apart, and took 2,857,332 states for two elections and a proposal. Dropping
a state whose messages are a subset of another's, and letting one member begin, left 304,193. A proposal together with a crash
did not end within 40 s, and is not searched.

**The cost.** Twelve campaign seeds in a cold JVM took 77 s (with a profiler attached) against 43 s before, on an overloaded
machine. The profile is flat, and the checks are 4% of it. The guess that the suite would hardly slow down was wrong.

## What was found

No run without a restored disk broke a rule of safety.

| Fault | Found by | Fix |
| --- | --- | --- |
| A former leader whose store was ahead of its log helped a disk that was restored without trace to elect a log that lacked what it had applied | Reading, then staged | It votes for no log shorter than its store |
| Such a member refused every snapshot older than its store, while the leader needed it to commit further | The same scene | It keeps its store, and takes only the log's base |
| With syncs of 2 s everywhere, every leader stepped down before its first commit | Staged | Only once the others commit without it |
| With such disks, pre-votes left in bursts, and votes split | A trace of that scene | The timer stands still during a sync, and voters' patience grows too |
| A leader of five stayed for good although its majority included a stuck disk | Reading, then scripted | It steps down after 7 s in which no majority stores anything |
| A lost chunk, or a former leader with a stuck disk, held a snapshot up for 20 s | 19 of 20,000 runs of one group | The receiver asks again after 3 s, and turns to a new leader |
| A leader that became the sole voter during a round of heartbeats never confirmed a read again | Campaign seed 200525 | A change of voters counts the round again |
| Weak reads waited 6 s if a merge's driver died just after deciding | The changed timing | The janitor tells the shards too |

With one node cut off from a shard's leader, while a third reaches both, that node cannot commit on the shard. That is not mended.

## Seeds

Of 1,813 fresh campaign seeds (1,183 from 100000 shortly before 7d23b3b, and 630 from 200000 on it), three failed. Seed 200525
is mended above. In 100305 and 200524 a merge in a restored cluster reported fewer conflicts than the model. Other seeds
with that symptom were traced to backups that left out commits without a change, which is mended. Seed 200524 was later replayed on 7d23b3b, and had that cause too: a fork's only commit before its own fork released
an entity that was not kept, so the restored cluster saw one base where there were two. With cc4696fb applied there, the seed passes. Seed 100305 and the two with wild clocks were not traced, since their commits are not on record.

On 6b6ea9e, 9,998 of the 10,000 seeds from 300000 passed. Neither failure broke a rule of consensus or lost a commit:

- In 302522 a weak read lacked a commit of 6.5 s before, while its `snapshot_age` said at most 5 s. Two of three nodes had just restarted, one with a
  wrong clock, and the third was frozen. Probably the two agreed on a time that trailed. A node now serves weak reads only once the
  catalog has answered it, and the seed passes.
- In 307640 a restore was refused, because the backup's stamps were ahead of the new cluster's clock.

Three folders that release 0.1.0 wrote under load, killed on all four nodes while replicas were being copied, opened with all
14,394 acknowledged commits, and `check` found nothing. Whether a kill fell inside an install or a joint change is not known;
`EntryLogTest` stages both.

## Planted bugs

One at a time. The last column counts failures in 400 runs of the two random tests in `SimReplicationTest`.

| Bug | Scripts | Search | Random |
| --- | --- | --- | --- |
| An earlier term's entry is committed by counting | caught | missed | 0 |
| Voters change before a commit in the term | caught | missed | 0 |
| Half of an even group is a majority | caught | caught | 3 |
| A removed leader counts itself | caught | missed | 0 |
| A vote leaves before its sync | caught | caught | 8 |
| An acknowledgement leaves before its sync | caught | caught | 78 |
| The leader counts itself before its sync | caught | caught | 9 |
| A vote ignores the logs | caught | caught | 169 |
| A follower commits an unchecked tail | caught | caught | 31 |
| A late append truncates | caught | caught | 110 |
| A late heartbeat confirms a read | caught | missed with one read, caught with two | 0 |
| A snapshot drops acknowledged entries | caught | missed | 0 |
| A member that hears a leader grants a pre-vote | caught | missed | 0 |
| The window's count leaks | caught | does not end | 0 |
| A lost probe is not repeated | caught | missed | 17 |
| A leader serves before its first commit | – | – | 399 |
| The log is not synced | – | – | 400 |
| An installed snapshot is not flushed | – | – | 58 |
| A spooled snapshot's name is not synced | – | – | 0 |

Six are caught by their scripts alone, so neither the search nor random runs can replace those, and nothing catches the last.
