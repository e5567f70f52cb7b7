# Who was refused and who was slow in the fourth run on 1,000 nodes

The run was of 47a747cd. Its p99s were 326, 228 and 1,122 ms for edits, reads and strong transactions, and it refused 106,465 operations.
This reading is of its logs and samples. Machines were sampled every second, and nodes every 20 s. The profiles and the logs of JVM pauses were not read.

## The refusals

The summary says "many transactions are queuing for the same entity". That misleads: the benchmark keeps one reason, and does not count by reason.

| Seconds | Refused, about | Shown | Inferred |
| --- | --- | --- | --- |
| 3 to 12 | 49,000 | The hot forks were divided in second 5. The catalog changed its leader in seconds 4 and 8. Compilers took 53 cores in the first 20 s | The hot forks' backlogs ran out of time before the parts could serve them |
| 24 to 33 | 41,000 | Two shards of forks came to machine 190 in second 23, which then led three busy lanes and had all four cores in use or stolen. One lane was 99% busy and stretched 2.6 times. It was split in second 37, and the machine calmed at once | Those lanes' clients were the ones refused. `SlowLeader` did nothing, since they had never coped with such a load |
| 253 to 259 | 12,000 | A pass began in second 242, with two or three workers on machine 99, which led a part of the second hottest fork. The machine went from 1.7 busy cores to 3.2, and took in 41 MB a second in place of 3. The lane was split in second 260 | That fork's clients were the ones refused |
| The rest | 4,000 | Up to 60 a second, in long stretches | These are the queues for one entity. They alone would be within the limit |

## The slow seconds

| Seconds | Worst edit p99, ms | What happened then |
| --- | --- | --- |
| 46 to 52 | 2,458 | A lane on machine 102 was 54% stalled, and handed over in second 48. Not traced further |
| 91 to 100 | 803 | A pass began in second 90 |
| 168 to 173 | 1,196 | A pass began in second 166. Machine 133 led three lanes, got a worker, and went from 2.3 busy cores to 3.3 |
| 179 to 191 | 2,073 | The cut healed in second 182, and lanes on machines 72 and 102 were full. Not traced further |
| 244 to 263 | 1,368 | Machine 99, as above |
| 274 to 280 | 414 | A pass began in second 274, with a worker on machine 128, which led 1,750 commits a second. It went from 2.1 busy cores to 3.4 |

So four of the five passes that began in the night came with a spike. The fifth, in second 201, had at most 196 ms. Even between the spikes a second's p99s were mostly 50 to 120 ms for edits, and 100 to 400 for strong transactions.

## The other questions

- **Division.** One plan gave the hottest forks five, three and two parts, and moved a fourth whole. Three more were moved later, and 14 single splits followed through the night. Whether five parts slow the hottest fork's strong transactions cannot be told without a run with fewer. Its generator's strong p99 was 68 and 75 ms in two calm seconds, and 3 to 5 s in many others.
- **Handovers.** Leaders handed over about 320 times in the night, nearly always for their processors. Groups changed their leader 20 to 50 times a second even in calm. A tenth of the machines lost about a second for each that they computed, and whole machines were marked as late and cleared again all night.
- **Why leaders spread.** Inferred: each handover deals a lane's shards out among its followers, and each split adds a leader. It was not counted by cause.
- **Warm-up.** 70 nodes were cut off by the limit of 60 s. Those of them that led compiled little more than the fully warm ones: 0.071 cores each in the first 40 s, against 0.061. The 576 nodes that warm up only briefly took 27 of the compilers' 47 cores.
- **Scratch clusters.** Those of `prepare` had ended before the night. The later ones belong to the six nodes that were restarted.

## What was changed

**Workers avoid machines that lead** (`WorkerOrder`). Nearly every machine has a busy follower, so "busy" cost all the same one grade. Noise then decided, as it does for the hottest leaders, and all nodes of a quiet machine ranked alike.
A machine now also pays a grade for each 500 commits a second that it leads, and two for each worker that it has. I replayed that choice on the samples before four of the passes:

| | Commits a second led on the workers' machines, summed over the workers | Workers beside over 1,000 | Median noise, % |
| --- | --- | --- | --- |
| As it ran | 39,000 to 59,000 | 22 to 37 | 5 to 7 |
| A grade for 1,000 commits | 15,000 to 36,000 | 3 to 22 | 5 to 7 |
| **A grade for 500** | 6,000 to 18,000 | 0 to 9 | 5 to 9 |

The replay takes the commits that a node's clients made. The product takes those that a node with many clients applies. Noisier machines may lengthen a pass, and the choice may vary more from pass to pass, which costs connections.

**Patience is counted in seconds** (`OverloadTimes`). The controller counted rounds, and took each for a second. In the two later bursts they took 1 to 2.2 s, and the relief came after 14 and 16 s.
A starved lane also serves too little to stand out as hot, so a second in which it is full now counts twice. By arithmetic both would have been relieved in about half the time.

Neither change had run on real machines when this was written. Their unit tests came with them, and no simulation reproduces the bursts. Nothing was done about the first seconds, whose refusals alone are over four times the limit.
