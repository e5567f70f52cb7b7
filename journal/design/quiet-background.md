# Background work in the night

> The batches of routine changes and the promises for streaming forks [broke a promise, and are gone](../bugs/sync/streamed-forks-unreadable.md).

## The problem

Profiles of the night on 60 nodes, with a retention of 60 s and a pass every 20 s, gave these µs a commit: pruning 17, the mark's scans 15,
indexing and tracing 16, and the control lanes 25. No pass after the first found any garbage. Five forks and five deletions a second
made about thirteen versions of the catalog, and each woke every node. Each fork of `main` also made each of its shards log an entry.

## What was built

| Change | The rule behind it |
| --- | --- |
| A mark that reached everything stands for one retention (`AllClear`) | Whatever cuts an entity off also makes it young. Only branches' rows can make garbage sooner, and the trace's stages show whether a fork's deletion can |
| A busy shard's pruning waits (`PruneDeferral`) | A round walks all records of each changed entity, so hot entities were walked every ten seconds |
| Routine changes reach the copies in batches (`Bulletin`) | A node that misses a branch asks, and a deleted branch's replicas tell its readers |
| A refresh proves the lead and logs nothing | All that was acknowledged is applied on the leader |
| Periodic jobs start on multiples of their periods; duties wait for the lead | A wake-up costs more than the jobs |
| Streaming forks take a promise, not an entry (`Promises`) | A leader may promise up to its ceiling, as for a strong read |
| Other nodes run a sweep's deletions, which read history once | A deletion trusts nothing but its own reads |

## Figures

Nine nodes on six cores of one machine, 300,000 entities, 40 forks, 2,500 commits a second. Each column is one run, with a profile of 60 s. Other changes went in
between them, and the machine slowed down: the generator's CPU for the same load went from 51 to 76 s. So the counts say more than the times.

| | Before | With the first five changes | With all |
| --- | --- | --- | --- |
| Wake-ups a second of a control lane that is not in the catalog's group, at least | 40 | 15 | 13 |
| Its share of a core | 0.9% | 0.4% | 0.4% |
| The same on an idle node | 26; 0.4% | 8; 0.2% | |
| All control lanes, µs a commit | 28 | 22 | 21 |
| Seconds a pass, mean | 1.22 | 0.30 | 0.26 |
| Indexing and tracing, µs a commit | 4.2 | 3.0 | 2.0 |
| The mark's scans | 3.3 | 5.3 | 5.5 |
| Pruning | 15 | 21 | 18 |

Pruning now comes in lumps, and a minute is too short to judge it. In both later runs the two packed leaders pruned inside the profile, mostly by steps, as a large round does.
A fourth run was profiled for 175 s from early in the warm-up. Its packed leaders spent 2.5 and 2.7 µs a commit on pruning, and the other nodes 2.0 to 3.5,
probably on `main` after its load. So the forks' pruning was put off throughout. It is put off, not saved: the mean over a long run was not measured.

The scans gained nothing. They follow the changes, and a third as many marks each meet three times as many.
The promise's gain by itself was not isolated.

The `sweep` probe took 44, 50 and 56 s before, and 33 and 44 s after. The one pair that ran in turn gave 44.0 and 43.8, so no gain is shown on three nodes that
share eight cores. The coordinator's lane had only 15% of the CPU there. Applying, loading rows and seeking on the shards have most of the rest.

## Wrong guesses, and what was left

- *Pruning at each doubling costs little.* A scan costs about half of what the small rounds do for the same commits, and doubling takes up to two scans.
- *A deletion can wait like a fork.* A handle on another node would then have read a deleted branch for two seconds. Making nodes with clients poll eagerly needs
  the relays to pass that on; one bit in the replica's answer does not.
- *An old mark can advise a sweep.* A fork may have linked to the garbage since, and only a mark sees other branches. So an old mark can only say that nothing is due.
- A graph that always has some unreachable entity is marked in every pass, and so is any graph whose passes are a retention apart.
- Feeding the mark's segments from the commits as they are applied would remove the scans' seeks. At a retention of a day the changes between two marks overflow
  any buffer, so it was not built.
- A dead node's row still stays. Without it, a node that comes back would start its incarnations anew, and could take an old replica for a new member.
