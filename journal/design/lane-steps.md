# Bounding one step of a lane

## The problem

A lane runs one task at a time, and its leaders' heartbeats wait behind it. Two plain requests held a lane for seconds: [a walk with a limit](../bugs/overload/walk-with-limit-stalls-a-node.md), and
[the commit of a strong transaction that had read a frame](../bugs/overload/strong-frame-cannot-commit.md). The simulation passed both, because work takes no virtual time.

All times below are from three nodes on four shared cores, one or two runs each, so they are rough.

## Counting

Awaiting is not giving way. A read that the lane's own replica answers returns a promise that is already done, so any loop of reads could spin. Some loops gave way by hand, and one went by the clock, which never moves in a simulated step.

Now whatever serves records counts them (`Fiber.countRecords`), and the two places that every read passes give way once the task has counted 4,096. A new loop is therefore safe without knowing the rule. The count starts anew
each time the lane resumes a fiber, so a small transaction never pays for another's work. One count for the lane would have sent some small reads to the back of the queue.

`StepMeter` fails any simulated task that reads over 32,768 records. It takes the larger of the core's count and the simulated store's own, so it also sees a loop that counts nothing. It does not see a loop over the core's own
collections, unless that counts.

| It failed on | Found by |
| --- | --- |
| The walk, and the check of a frame | Their new tests, before the fixes. The walk also fails with large pages if reads do not give way |
| Loading a row of up to 140,000 links | The walk's test, which still failed after its fix |
| A look-up for each write and each open stage, 102,000 in one step | An existing test of large deletes |
| Applying many entries that each drain a stage. The limit was in bytes, and those entries are tiny | The same test |
| Looking up all the checks of a large commit | A survey of all existing tests, by the count alone |
| Conditions on an entity with many removed props, and the whole history of one record | Reading the code, then a test for each |

Pruning, marking and the scans of jobs were on workers already, and no test showed a long step in them or in a split.

## Checking a large read set

The answer must be true in the step that stamps the commit.

| Option | Why not, or what it gave |
| --- | --- |
| Lock the reads first, and scan while giving way | Every writer of the branch waits for the scan. Not built |
| The layer's last write, from `Activity` | It is exact only until a restart, and one unrelated write brings the scan back. Not built |
| Scan on a worker, then look again at the positions written meanwhile | A hub whose links were read and whose props keep changing would need the long scan again in every round. Not built |
| Scan on a worker, and compare each write with the read set as it is applied | Built. It always ends, and the last step takes no time |
| Also ask the journal which entities to scan | Built. The cost is what has changed |

The journal covers all layers of the shard, so for an old snapshot on a busy shard it can be longer than the read set. The search therefore alternates: a stretch of the journal, twice as long each time, and then a page of the plain scan.
A read set of a few pages ends before much of the journal has been read.

A shard that was split off since the snapshot has to scan. That can outlast the 700 ms that a gateway gives a first attempt. Attempts that each began anew read the data three times in the test, so a later one joins the earlier one's watch.

A frame of a fork reads its own layer in pages, and then each entity that it found there. Those 67,000 spans all lay inside the pages' spans, so the gateway now drops them.

| The commit after a frame of 6.4 million records | Time | Changes of leader | Longest gap between commits on `main` |
| --- | --- | --- | --- |
| Before | Refused after 1.5 and 4.7 s | 2 and 6 | 1.0 and 1.1 s |
| After | 0.03 and 0.01 s | 0 | 0.03 s |

I did not measure the journal and the joined spans apart on real processes.

## What is still proportional to the request

A read set of single entities cannot be joined. Its request has to be encoded, parsed and locked, and so has a commit of many edits. Workers now encode the read set, split it and build the leader's footprint. A footprint of over 16,384
positions is searched where it lies, instead of being entered into the lock table.

| The slowest of another client's commits, beside a commit that | With the watch alone | With those too |
| --- | --- | --- |
| Had read 190,000 entities of a fork | 102 and 96 ms | 61 and 66 ms |
| Had read as many of `main` | 344 and 262 ms | 140 and 133 ms |
| Sets a prop of 99,000 entities | 374 and 224 ms | 236 and 115 ms |

With nothing else going on it was 32 and 42 ms. What is left is parsing the request, each replica's own footprint of a prepare, and [applying the entry](../bugs/overload/large-commit-holds-a-lane.md).
