# The image of a parent's links

This is its first form. [The image of entities](entity-image.md) later changed how images are built, repaired and walked, and [a depth-first order](depth-first-image.md) was added.

## The problem

On 600 nodes, one read in 500 is a walk of 1,000 reaches upstream. Those walks made about 1.4 of a commit's 2.4 remote reads, so 700 each, and took 9.5 s in the median.
Ids are hashed, so each level of a walk asks as many nodes as it has reaches, and the next level waits for the slowest.

## The design

An image has one list for each entity: the types and far ends of its links in one direction, at one fork point. The package comment of `core.image` follows one walk through it.

| Question | Choice | What else was weighed |
| --- | --- | --- |
| How is it cut? | By ranges of ids, with `reach/9` before `reach/10`. The bounds come from the layer's first pages, which are a fair sample | Depth-first numbers need a pass over the whole graph, a directory from id to number, and a sort. They also do nothing for cross links, and over half of the generated basin's links join random reaches. Not built |
| Who builds it? | Each replica scans its records once, and writes a finished chunk for each part, in the order of hashes. Holders only copy it off the heap | A part sorted by id would save about 3 bytes an entity, but needs its memory twice while it is sorted. Holders that pull their own parts would scan the layer once for each part |
| Who walks? | The holder walks ahead within its part and returns the lists. The gateway lays the fork's layers over them, and asks each part at most once a round | Sending the patch to the holder would need a second implementation of snapshots, read sets and rescues |
| Forks at other stamps? | Nested windows of stamps, and one byte for each list: the first window in which it changes. A changed list is read from its shard | An image for each stamp takes memory without end. One set of changed entities would make the night's forks pay for what changed after them |
| `main` itself? | The image only predicts the walk, and the predicted lists are read from the shards in one round | Following every commit of `main` would need a stamp that all shards have closed, for each walk |
| When is it built? | Once gateways have missed one list for every 32 entities, which is a guess at equal cost, and only if the layer is larger than the cache | Building at each fork would charge users who never walk |
| Whose memory? | The holder's inherited cache lends up to 7/8 of its own, or 1/4 on a node that leads forks | A second setting to size |

With ids that say nothing about the river, such as UUIDs, a holder cannot walk far ahead. A level then still asks no more nodes than there are parts. Depth-first numbers would help there, and are the next thing to try.

Everything that is missing reads as "ask the shard": hubs of over 256 neighbours, chunks beyond a part's room, silent holders, and lists from which a fork has removed a link. So only a wrong list can do harm. Three rules prevent one:

- After a scan, a fresh catalog must still show the forks that pinned its stamps. Otherwise pruning may have hidden a change.
- A gateway hears of a window only after all holders have its marks, and a holder refuses a window that it has not been told of.
- An image belongs to one branch row and one list of revivals, since a revival can take commits back. Mirrors have none.

## Arithmetic

These are estimates from the format. A list takes about 7.5 bytes with its share of the index, a link to a near id 2, and one to a random id 5 (6 among 4 billion).
The generated basin has one near and 1.5 random incoming neighbours for each entity.

| | 24 million entities | 4 billion |
| --- | --- | --- |
| Bytes for an entity, in one direction | 17 | 20 |
| The image, with 15% of headroom | 470 MB | 92 GB |
| A holder's 7/8 of 1% of the props and links | 46 MB | 7.7 GB |
| Parts | 11 | 12 |
| Chunks in a part, one for every 4 MiB scanned | 3,000 | 500,000 |
| A holder's heap, at 200 bytes a chunk | 0.6 MB | 100 MB |
| Processor time to build, at 1 µs a record | 220 s | 10 hours |
| Time to build, from 16 shards at once at half duty | 30 s | 75 minutes |

At full size the keeper should scan more shards at once. It would then be the limit itself, since all chunks pass through it.

## Measured

18 nodes on 12 cores of a busy machine, 200,000 entities, `real-night.json` at 200 commits a second with one read in ten a walk. One run each, so only the counts are firm.
Calls to holders count as remote reads.

| | Without | With |
| --- | --- | --- |
| Remote reads for a commit | 12.0 | 5.0 |
| The same for a walk, if other reads take 0.8 | 120 | 45 |
| A walk's median and p99 | 41 and 375 ms | 23 and 126 ms |
| The slowest walk | 618 ms | 1,081 ms |

Here a level without the image asks at most six nodes, one for each copyset. The calls to an image depend on its parts, which should be as many on 600 nodes. That has not been run.

A river of 30,000 reaches on six nodes with caches of 256 KiB, on two cores, through Python. One run each, in ms:

| | Without | With |
| --- | --- | --- |
| A fork: all that is upstream; a path of 2,000; its links | 692; 185; 211 | 350; 34; 58 |
| The same on `main` | 1,567; 451; 473 | 1,762; 241; 293 |
| A fork: the same eight entities, again and again | 0.2 | 0.4 |

These runs "without" also lack the cheaper point reads, so not all of the gain need be the image's.

## A wrong guess

An image was thought to do no harm on a small cluster. But where a gateway's cache holds the whole layer, a walk asks nobody, and the image adds calls and decoding.
On three nodes with 30,000 reaches, a warm walk over all of them took 112, 104 and 74 ms without an image, and 351, 184 and 218 with one (two cores).
Such a layer now gets no image, and the walk took 80 and 72 ms, and 269 once while the machine was busy.
A short walk that is repeated in a larger layer still pays for calls that the cache would have spared.

## Tests

`ImageTest` compares each traversal with a walk that lists links one entity at a time in the same transaction, also under faults. It fails if a mark applies one window late, if the layers between a fork and `main` are passed over, or if sources are not rescued.
On six real nodes, one of two holders was killed during 157 walks of 30,000 reaches. All were right, none took over 0.53 s, and a new image stood within 35 s.
