# A pass among slow nodes

## The problem

Release 0.5.0 ran the whole test on 1,000 nodes, whose machines lost a third of their busy time to their hosts. No garbage went within the night of 300 s. The coordinators' logs show why.

| What the logs showed | Cause | Change |
| --- | --- | --- |
| The trace took 7.6 s on the quiet cluster, 17 to 19 s in the night, and 118 s in its cold start | Each worker waited for all 47 others to take in its batch, and each of those for its own turn. So every hop cost the slowest worker's delay | A worker acknowledges at once, and takes in all that has arrived in one turn. Each peer has its own queue (`SightingsOutbox`). There are 24 workers, on quiet machines. A replacement skips the shortcuts, which nobody would take |
| Two passes ended with "another node has taken over", one of them 43 s after its successor began | The job went with the leader of the first shard, which changed every few minutes. Each change also lost the last mark's all-clear | The coordinator is a row in the catalog, which a later leader replaces only if it fails (`Appointment`) |
| A pass deferred all 400,000 entities after a fence of 10 s | Probably this: a fence needed one poll that all 1,000 nodes answered within a second, and asked them all again every 50 ms | Each node counts with its best answer, and only those that fell short are asked again |
| Listing took 3.5 s with no suspects, and 14 to 28 s with 400,000 | The workers were asked in turn, and the 4,096 shards 64 at a time | Eight workers and 512 shards at a time |

Each of the first three has a test in `ManyNodesTest` that fails on the code before it. With one of six workers 200 ms away, the simulated trace of a river 4,000 deep went from 4.7 to 5.7 s to 3.45 s, on four seeds.
The other gains were not measured by themselves.

A tenth of the whole test then ran on 100 nodes, whose machines again lost a third of their time. Its garbage was gone 82 s into the night. **The pass whose worker was killed took 15 s**, and marks in the night took 15 to 18 s, of which 6 to 9 were the scan.
Two traces before the night took 54 and 40 s, while every node's warm-up filled the machines. The pass that met the faults took 65 s.
Its deletions showed a fault of the pacing: they counted 12,000 of about 40,000 entities, and stood for 30 s, which was their calls' timeout. So they were probably done twice. A sweep now waits for as long as the node answers pings, up to three minutes.

## What a pass costs when nothing is due

An empty pass was said to cost 24 core-seconds on 4,096 shards. I profiled six warm nodes for 120 s, with 1,024 shards, 3,000 forks, 300 commits a second and a pass every 20 s. Log entries and wake-ups are not in these figures.

| Phase | Core-seconds |
| --- | --- |
| Reading the shards' journals, mostly for pruning | 2.1 |
| The rest of pruning | 2.8 |
| Asking the store for shards' sizes | 1.0 |
| The marks' scans | 0.2 |
| Indexing and tracing | 0.2 |
| Polls | 0.1 |

I had expected the mark's calls. It is pruning: each rise of the horizon gave every shard a round, with a log entry, however little it had changed. Shards with few commits now share 20 rounds a second.
On 4,096 shards that is 20 in place of about 270, by arithmetic. Every node also copied every branch's row for each mark, and now copies only those that it must change.

## What still stands in the way

- **Any real garbage costs a whole mark.** I logged why the all-clear fell while `torture` ran. In the first half minute it was the deletion of forks of forks. From then on a few dozen of its entities were always unreachable, and some fell due in most passes.
  So no better rule for skipping marks would help. What would is a mark of only those entities: within one retention of a whole mark, all that can fall due was unreachable then. It must still look for them in every fork, and see what forks of the past inherit. It is not built.
- **The shortcuts are still found in rounds**, about twenty, which wait for the slowest worker.
- **A deletion on 4,096 shards waits for the slowest of all nodes.** Two thirds of the garbage went in 14 s, and the rest took 39 more.
