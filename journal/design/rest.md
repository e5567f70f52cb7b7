# Shards at rest

## The problem

Every shard logged an empty entry each second, and was ticked eight times. On three idle nodes with 35 replicas each, the lane for shards used 0.72% of a core and woke 28
times a second. The aim for the whole node was 0.25%.

The entry does two things. It closes a stamp, which followers need to serve reads in a partition, and the collector to move on. And it raises the ceiling that makes the
closed stamp safe from a successor.

## Options

| Option | Verdict |
| --- | --- |
| Log only on demand | A follower that is cut off would serve a stamp hours old, and a wide branch reads at the oldest of its shards'. Not built. |
| Log seldom, with a ceiling far ahead | A successor's stamps would run that far ahead, and P4 allows 3 s. Not built. |
| Keep the ceiling in memory, and ask witnesses after a restart | A power cut on all nodes loses it, and isolation would then rest on the clocks. Not built. |
| A ceiling for each leading node, stored by a majority | One sync a second for each peer, and a vote must withdraw it. Not built. |
| **One ceiling for each node, by its own clock, reported by every voter** | Chosen. One sync a second, whoever leads. |

Needing every voter makes the rest simple. A group with a member down just logs entries as before. And every voter has the ceiling, so any majority has it on a sound disk.

My first idea for old disks was to put the ceiling into a witness's testimony. But a leader can combine the support that a node sent before it forgot with later support from
the others, and so use a ceiling above what they testified. A vote comes after the voter's last support, so the vote carries it.

`RestModelTest` has one group, three voters, arbitrary clocks and one disk that goes back. It was written beside the code, not before it. It passes, and fails without each of four rules: a vote ends
support, support names a version, votes carry the ceiling, and all voters support. It has no changes of members or splits. Those wait for an entry that logs the ceiling, and only the campaign tests them.

## What it gains

Two clusters side by side on four cores each of a slow virtual machine, 100 s after the start, with `-XX:CompileThresholdScaling=0.01`. One run. Percent of a core, and wake-ups a second,
on the two nodes that were not the steward. Lane 0 gains from periodic jobs that now start together, and nothing from rest.

| Thread | Before | After |
| --- | --- | --- |
| Lane 1, with 34 shards | 0.72; 28 | 0.25; 8 |
| Lane 0, with the catalog | 0.78; 48 | 0.47; 20 |
| The log's syncs | 0.05; 8 | 0.04; 5 |
| The seal | 0.05; 1 | 0.05; 1 |
| The JVM, the store and the rest, without the compiler | about 0.25 | about 0.35, mostly G1's refinement |
| All but the compiler | 1.85 | 1.1 |

**The aim is missed.** A wake-up costs 250 to 300 µs on that machine, and lane 1 is down to its own four and its peers' packets. What is left is the catalog's heartbeats, which most nodes of a large
cluster do not have, the polls of the clock and the catalog, the steward's survey, the disk check, the seal and the JVM.

A fork wakes every shard of its parent. So under the night's five forks a second `main` never rests, and this gains nothing there. A fork's stamp lies under the ceiling, so it could be
closed by a message that names an index, with no entry and no sync. That is [now built](fewer-events.md#forks).

## What failed

Shards often took up to 8 s longer to rest. The last entry reached the second follower only with the heartbeat at which the leader checked for it. That entry is now spread.
