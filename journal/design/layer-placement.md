# A branch's layer: on one shard, or spread by entity

**Problem.** A fork's writes can lie on one shard, or be spread over all of them by the hash of the id, as `main`'s are.
On one shard every commit takes one log round and one thread. Spread, a branch can use the whole cluster, but a link or a
transfer usually needs a prepare and a decision on several shards.

Both are in the product, since `main` is spread and a new fork is not. So the same work was run on each.

## One hot branch

`mix.json` with `entity_zipf` 0.8 and 1,000 bytes of content, 12 s after a warm-up of 15, at 074c1c5. Three nodes on 12
cores of an otherwise idle machine; three runs of each, in turn. *Spread* is `branches.count=0`, `main_share=1`, on three
shards. *One shard* is `count=1`, `main_share=0`, with the default rules, so the steward was free to split it.

| Clients | Layer | Commits/s | Per core-second | Edit p50, ms | Strong p50, p99, ms | Disk bytes a commit |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | One shard | 5,573 to 6,080 | 2,602 to 3,134 | 1.9 to 2.0 | 3.9, 8.6 | 3,000 |
| | Spread | 4,547 to 6,059 | 765 to 1,062 | 1.9 to 2.5 | 6.0, 13 | 7,600 |
| 512 | One shard | 18,321 to 22,121 | 7,788 to 10,712 | 12 to 15 | 26, 50 | 1,500 |
| | Spread | 30,279 to 36,991 | 4,043 to 4,660 | 6.5 to 7.2 | 18, 2,056 | 2,300 |

One shard is two to three times as cheap for each commit, and ends at what one lane can do. Spread makes 1.6 times that
on three nodes, but there its strong transactions queue for seconds at the hottest entity, whose turn then lasts
through a prepare and a decision.

**So a layer starts on one shard, and is split when it grows hot.** The night's hottest fork gets a twentieth of the
commits, which one lane carries. The price is an uneven load: at 110,000 commits/s that fork's lane used 72% of a core
and the typical one 45%, and it is the first to saturate.

## Deep chains

A read through 100 forks on one shard each takes 0.33 to 0.40 ms, against 0.36 to 0.43 ms through one (`probe depth`,
three runs). That is a repeated read, which the inherited cache answers in one look-up however the layers lie. A first
read asks only the layers whose filters admit the entity.

A chain of spread layers was **not built or measured**. A shard is a range of positions that begin with the layer, so
spreading each of 3,000 forks over nine shards would take 27,000 Raft groups, or another key order and with it another
format. That order would put all of an entity's layers on one shard, which would help first reads of deep chains. But it would
make every fork's commits as dear as the spread rows above, and a fork, a sync or an erasure would visit every shard.
