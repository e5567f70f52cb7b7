# One budget for the heap

## The problem

Ten classes each counted one thing: messages, heavy batches, buffered edits, commits under way, traversals and so on. All counted
bytes on the wire. Work that is small on the wire and large in memory passed them all. On heaps of 512 MB, nodes died of a frame of
99,000 rows by 7 columns, of 60 deletes of a hub on 60 forks, and of many reads or small edits of entities of 16 MiB.
Forks that were made and deleted filled the catalog until the node could not start.

## The rule

Each request has an account, which rides on its deadline, since that already reaches every read and commit. It pays by estimated
weight (`Weights`) for edits, planned records, pages and the commit on each replica. `docs/architecture.md` has the rules.

| Question | Options | Choice |
| --- | --- | --- |
| How do small requests keep room? | Classes with a reserve each, as before; or a threshold that falls as the heap fills, as in a switch's shared buffer | The threshold. It has one constant, and no size at which a request changes class |
| Refuse or wait? | Refusing is simple, but 60 readers of one large entity are legal work | Wait. All 60 succeed, in 2 to 15 s |
| Waiters hold memory | Reserve the worst case first; or let one at a time go past the shared limit | The latter. A read's worst case is about 100 MiB, and the usual one under 1 KiB |
| A read's size is unknown beforehand | Always ask for the size; charge on arrival; or both | Both. Up to 2 MiB is charged on arrival, and read again if there is no room, so hubs keep their one round trip. Larger records take a second one |
| The cost to a small commit | A credit for each lane; or steps of 8 KiB | Steps: one draw and one return for a transaction, and the same for its batch. Not timed |

Only the chosen options were built.

## What went wrong on the way

- Refusing only the waiters that held over 1 MiB left a deadlock, since many small holders add up. `AccountsTest` found it on its first seed.
- Forty deletes of an entity with 49,000 props still killed a node, twice. I first blamed pages from the inherited cache, which were
  indeed neither charged nor bounded. The cause was a page's resume key, which shared the page's array. The read set kept the key, and so 2 MiB for each page.
- A commit that was sent again drew its replica's share again, and was refused as too large.
- It was sent again because checking 99,000 entities held the leader's lane for 0.7 to 0.8 s. Their rows are now loaded turn by turn first.
- A frame that its transaction then read was refused, since the preview stayed through the commit and crowded out its own transaction.
- With full caches, 24 writers of 16 MiB took a node to 1,672 to 1,724 MiB, against a stated 1,613. The heap was not the cause: sockets held 130 MiB, and
  about 200 lay outside the JVM's accounts and RocksDB's cache. A fixed `MALLOC_MMAP_THRESHOLD_` gave 1,618 in one run, and was not kept. The caches of
  heaps under 1.75 GiB now leave that room, which gave 1,478.

## Edits that cost their entity's size

Each `put` and `add` decoded its whole entity, so 40,000 on one entity took over six minutes. A plan now keeps an `EntityDraft`, from an entity's first such
edit to its last. The same transaction takes 1.3 s from Python. Changes of type share the header's bytes, and a second delete looks only at live writes.

## Edits that change nothing

The collector judges age by versions, and such an edit wrote none.

| Record to write | Verdict |
| --- | --- |
| All that the `put` names | Loading a table again would double its props in the store, and sync would send them all |
| The header again | Built first. The mark takes a fork's header for a new entity, so `PassTest` found suspects in every pass |
| The record that says whether it is kept | A tombstone there means that a user released it |
| One fixed prop's record as it is, nearly always a tombstone | Chosen. It is small, hides nothing, and is pruned like any other |

With that write taken out again, 6 of the campaign's first 24 seeds fail.

## A frame that no longer fitted

On 512 MB, a frame of 99,000 rows by 5 columns had committed before the budget, and was now refused. The estimates were not the cause: by the objects' sizes they
are about right, and without the budget 6 columns kill two nodes of three. But a fifth of the total was the frame's rows, held as messages until the
transaction ended. They are now kept as bytes and parsed when planned. Five columns commit again, and six are refused.

## What is left

A replica still checks and applies a commit in one piece. For 99,000 links, the longest tasks took 233 and 245 ms on the leader and about 100 ms on a follower.
Shortening that needs an entry to be applied over several turns. Collection and the pages of sync and merge are outside the budget.
