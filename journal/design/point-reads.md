# Point reads of what forks inherit

## The problem

A [profile of the night](../measurements/night-by-role.md) put a remote read at about 200 µs on both nodes. It was a general scan: a fiber and a dozen message objects at each end, and a cursor over the store.
The aim was 70. **The aim is missed.** What was built takes a sixth off a miss, and 3% off the night, which is within the noise of one run.

## What was built

| Change | Why |
| --- | --- |
| One flat call for a turn's misses to a lane of a node, with no fiber at the caller | The caller's logic was 23 µs a commit, and parsing and answering calls 20 |
| The replica keeps its answers, in the row cache's memory | The store's look-up was 45. What is too rare for one gateway's cache is still asked for by many gateways |
| `CompactPage`, on the wire and in both caches | An entity of the benchmark takes about 250 bytes in place of 415, by arithmetic |
| A directory of an entity's versions in the gateway's cache | It held eight. With 30 forks that each see another version, 29 of 30 repeated reads missed, and now none does (`InheritanceCostTest`) |

A replica that has no answer in memory makes one with the ordinary scan, so there is one set of rules for stages, splits and the disk. Anything that would make the other reads of the call wait is refused, and becomes a scan.

## Figures

The classes of 4fbde7db against 71fdc996, side by side on the same 16 cores of a busy machine: 9 nodes each, 2,000 commits a second, 36 forks, 110 s of warm-up, and one pair only. Both passed their checks, and neither met the limits.

| µs a commit | Before | After |
| --- | --- | --- |
| Serving nodes: the look-up, walks included | 42 | 26 |
| Serving nodes: parsing and answering calls, and afterwards the cache of answers | 15 | 17 |
| Serving nodes: sockets and TLS | 29 | 26 |
| Serving nodes: sleeping and waking | 27 | 25 |
| The caller's logic and cache | 23 | 17 |
| The leader's look-ups in its own third of `main`, which are not cached twice | 19 | 19 |
| All nodes, by the benchmark | 816 | 792 |
| Remote reads a commit | 0.92 | 0.92 |
| Packets from peers; their bare acknowledgements | 1.68; 0.47 | 1.62; 0.70 |

With an estimated 20 µs for the caller's sockets, a remote read went from about 170 to 140. Only the profile's rows tell the changes apart; none was run alone.

Remote reads did not fall, though a model of the cache promised 11% fewer misses from shorter entries. A read of several entities on one shard now counts once for each, which hides some of that. The rest is not explained,
and neither is the rise in bare acknowledgements.

The cache of answers had one leader to serve here. By the skew's arithmetic it answers 85% of the misses of 75 leaders after four minutes. That was not measured.

## What holds the distance

About 75 µs of a miss are two packets and a wake-up, which is more than the whole aim. With 75 leaders and 200 serving nodes, a pair speaks 11 times a second, so a turn has nothing to gather and most replies
are acknowledged by themselves. Only fewer serving nodes, or fewer leaders, change that. Nothing here lowers the number of connections. [The image of entities](entity-image.md) does.

## Not built

| Idea | Finding |
| --- | --- |
| Admission by counts, as in TinyLFU | In the model, 43% of look-ups miss in place of 44% at 360,000 entities, and no fewer at 24 million |
| Entries that only say that an entity exists | By arithmetic 3% fewer misses in the same cache, since an entry's bookkeeping is most of its size. A table of 12 bytes an entity would give 15% |
| A filter that shows a new id to be free | It saves 0.08 misses a commit, and at 4 billion entities would take over half of the cache |
| Datagrams, which need no acknowledgements or connections | About 2 packets a miss in place of 2.8, by arithmetic. They need a security protocol of our own |
| Answering on whichever lane has the socket | It saves two hand-overs on nodes with several data lanes, and needs a replica's state to be readable from other threads |
| Point reads of a mirror's layer | Its reads have checks that may wait, so forks of mirrors still pay for a scan |

**A wrong guess:** that forks of forks dilute the cache with a copy of each entity for each parent. They do not: a merged page is kept only if the parent was asked. Forks three deep made as many remote reads as plain ones.
