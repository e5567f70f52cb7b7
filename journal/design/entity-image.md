# The image of entities, and the roster

## The problem

On 600 nodes a commit made 1.18 remote reads of about 140 µs each. They went to hundreds of sleeping nodes, most pairs spoke so seldom that each packet was acknowledged by itself, and
[faster code had not helped](point-reads.md). Walks had a median of 220 ms and a p99 of 2.6 s.

A holder may keep 1% of the props and links, which is 2.2 bytes for each entity of the graph. So **every 2.2 bytes of a row cost one more holder**, and that decided most of the design.

## Choices

| Question | Choice | What else was weighed |
| --- | --- | --- |
| One image for reads and walks? | Two kinds, with one keeper, holder and build | A round of a walk asks nearly every part. In 40 parts it would make about 125 calls in place of 40, which is a third of all calls that are left |
| How are entities cut? | By hash. A part comes from a few shards, so a lost one costs a fortieth of a build, and the parts are even | By id, every part needs every shard |
| What is a row? | The values alone. Names, types, stems and framing are shared as forms. 73 to 77 bytes | A `CompactPage`, which the holder could copy as it is, takes about 200, so 100 holders. Columns suit scans, but a miss would touch a dozen of them; queries derive theirs from the rows |
| Exact records? | Yes, with stamps and the content's hash, so that no reader can tell an image from a shard | Without those two a row has about 47 bytes, and there would be 25 holders. Every user of inherited pages would then have to be shown not to need them |
| Copies? | None. Gateways' caches absorb the skew, so more parts spread the load as well as copies do. The shards are the second copy | |
| Who carries the chunks? | Replicas send them to the holders | Through the keeper, as before, 1.8 GB would pass one lane |
| What does an edit ask? | Nothing: the roster has the ids as ranges of numbers, and hashes for the rest | A table of 12 bytes an entity saves 15% of the misses, and a filter is not exact. The roster halves them, but only where most ids end in dense numbers |
| Forks at other stamps? | Marks, as for links | Holders could keep the changed versions too. By arithmetic ten minutes of `main` add 12% to each part, and the busiest entities would still go to the shards. Not built |

The hope that a leader's misses would share packets fails on 600 nodes: a tick has three misses and there are 40 parts. A call carried 1.04. The gain there is fewer misses, and holders that are awake.

## Measured

Eight nodes on four cores of a busy machine, 160,000 entities, 1,000 commits a second, one read in 100 a walk. One run each, so only counts and shares of a profile mean anything.

| | Remote reads a commit | A walk's processor time, gateway and holder |
| --- | --- | --- |
| Before | 0.77, and a third of the misses in the leader's own store | |
| Misses go to the image, also those of the leader's own shards | 1.17 | 4.8 and 3.2 ms |
| With the roster, and walks that stop fetching at their limit | 0.59 | 5.0 and 2.3 ms |
| With a scout that links its lists, and predicts only for remote layers | 0.57 | 3.3 and 2.1 ms |

Across machines, with every other change of the same hours, so the totals are not the image's alone. One run each:

| | 60 nodes | 600 nodes |
| --- | --- | --- |
| The entities: build under load; size; holders | 18 s; 171 MiB; 4 | 19 s; 1,771 MiB; 40 |
| The incoming links | 14 s; 33 MiB; 1 | 15 s; 384 MiB; 10 |
| Remote reads a commit | 0.46 | |
| Misses that the image served, from the start of the load | | 88% |
| The shards' point reads, µs a commit | 1.1 | 0.4 |
| A holder's look-up, µs a commit | 4.7 | 4.6 |
| Walks at gateways and holders, µs a commit | 8 and 7 | 12 and 9 |

On 600 nodes a holder's lane was 15% busy. At about 0.4 misses a commit that is **55 to 70 µs a miss on the holder alone, so the aim of 40 to 70 on both nodes is missed.**
The look-up is a sixth of that, and the rest is two packets and waking. Only fewer parts would change it.

## Wrong guesses

- **That the night's walks fan out, and end after eight levels.** A model of the basin says: 13 levels in the median, and over 220 for a tenth of them, which run down the stem. They need 740 lists, and at least 7 rounds in 8 parts.
  So predicting only from the twelfth level on gained nothing. Now each round of reads from the shards runs beside one round of calls to holders, and takes all that the last one predicted.
  In the simulation a path of 79 levels takes 8 to 11 round trips, on `main` or far from its fork.
- **That an image which misses more than it serves needs a newer stamp.** With forks made one by one it was rebuilt after a minute, to no purpose, and short-lived new forks kept it from ever widening to the earlier ones.
- **That placement would mark a starved holder slow.** Two machines lost half of their processor time, and were never marked. The keeper now compares the times that callers report, and moves such a part. That has run only in the simulation.
  A part of an image of links needs a scan of the whole layer, so those move at most every five minutes.
- **That the newest version of a prop bounds its size.** See [the bug](../bugs/transactions/roster-missed-a-large-prop.md).

## Other forks

On the eight nodes, one run each. Forks made one by one were imitated by skewed writes to `main` between them, one for every ten entities in all, as ten minutes of the night make.
The first row had five times the walks, which take about 50 µs of its total.

| | Remote reads a commit | µs a commit |
| --- | --- | --- |
| Forks at one stamp | 0.57 | 1,262 |
| Chains three deep | 0.53 | 1,209 |
| One by one, at first | 1.43 | 1,537 |
| One by one, without the rebuilds, but with no roster: the hashes of collected entities overfilled it | 2.11 | 1,379 |
| One by one, with changed ids in the roster as numbers | 1.04 | 1,405 |

So they cost roughly 1.15 times as much, within the scatter of such runs. The shards still answer 60% of their misses, which takes 5% of the profile against 0.5%.
On a cluster whose other costs are a third of these, the ratio will be higher.

b0d4184f then ran all three kinds in turn, three times with fresh seeds: eight nodes and the generator on four busy cores, 40 forks, 1,200 commits a second, and 30 s after 70 of warm-up.
A throwaway change to the benchmark wrote 320 skewed props and 80 links to `main` after each fork, without waiting ten minutes.

| | µs a commit | Against one stamp | Remote reads a commit |
| --- | --- | --- | --- |
| At one stamp | 921; 879; 934 | | 0.52 |
| One by one | 1,042; 1,066; 855 | 1.13; 1.21; 0.92 | 1.02 to 1.05 |
| Chains three deep | 1,037; 1,110; 923 | 1.13; 1.26; 0.99 | 0.52 |

Both stay within the aim of 1.3, and the scatter is as large as the difference. The profiles say more: chains cost about 4 µs more in inherited reads, and forks made one by one 36 more in the shards' point reads, and their packets.
On 600 nodes, half a remote read more at the shards would be an estimated 70 to 80 µs, or 1.2 times the cost. The checks of the runs one by one failed, since they counted those 80 links as added by nobody; they list only their first findings. The others passed.

## Four billion entities

Estimates, for 600 nodes with 8.8 GB each for inherited data. Nothing above 24 million has been run.

| | Entities | Incoming links |
| --- | --- | --- |
| Bytes for an entity, with longer numbers | 82 | 19 |
| The image, with headroom | 341 GB | 87 GB |
| Holders, at 8.2 GB | 42 | 11 |
| Chunks in a part, and their heap at 300 bytes | 13,000; 4 MB | 530,000; 160 MB |
| The build, at the measured 1.3 to 1.6 million entities a second | 52 minutes | 42 minutes |
| Misses that earn it, and how long the night takes to make them | 125 million; 10 minutes | The same |
| Replacing one part | A fortieth of the scanning | All of it |

The roster is gathered as a bitmap of up to 500 MB in the keeper's heap, and is then 0.9 MB if the numbers have no gaps. It may have about 800,000 gaps. With more there is none, and edits ask the holders.

A [depth-first copy](depth-first-image.md) of the links would take 129 GB on 16 holders, while the first 11 still serve. Each of those keeps 45 MB of visited bits, and the keeper a stack of at most 32,768 ids.
It makes one to three million steps of 4,096 entities, so at an estimated 10 ms a step it takes three to eight hours, and then lasts for as long as its stamp is read. With UUIDs the two images have 46 and 51 parts at any size, since a holder's share grows with the graph.

## Tests

`EntityImageTest` compares each read with one that asks for content too, and so passes both cache and image, also under faults. `EntityPartTest` gives rows random and garbled records.
`ImageTrapsTest` stages a split, a large merge, a revival, a paused holder and an erased first fork. It found no wrong answer in the first form, but two failures:
an entity of over 1 MiB made the scan advance one hash at a time, so that no build ended, and widening stopped with the first fork.
