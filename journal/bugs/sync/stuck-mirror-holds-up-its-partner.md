# A mirror on a lost shard held up its partner's other syncs

**Who found it.** A model that read the queues of long jobs. Another staged it.

**How it showed.** All chunks of one branch had arrived when its mirror's shard lost its majority. Every later sync under that partner's name then waited for the shard, also one of a healthy branch.

**Cause.** A call to settle moves on all runs of the origin, so that an interrupted sync or a set of files that came early is finished by whoever comes next. It did each step for all of them together.

**Fix.** Before a step for runs of other branches than those that the call names, `DeliveryDriver` asks the leaders of their shards. It leaves out the runs of a shard that is silent for half a second. They stay as they are until a later call. A shard that has just come back can miss that time. So the last call for a set of files, which no other may follow, waits 5 s. A restore waits for all of its runs.

**Rejected.** Settling only the named runs: a set of files that came early would no longer be published by the set that it waits for, if it has a branch more.

**Cost.** One question to each such shard. While one is silent, each round of the partner's other syncs takes half a second longer. A shard that is lost between its answer and the step still holds up that one call.

**Test.** `StuckJobsTest.syncsOfThePartnerOfAStuckMirror`.
