# Memory outside the budget

## The problem

Three plain uses ended a majority with `OutOfMemoryError`, although nodes have [one budget](heap-budget.md): [forks of a fork](../bugs/overload/forks-of-a-fork-exhaust-heap.md),
[frames at the end of a chain](../bugs/overload/frames-of-a-fork-chain-exhaust-heap.md) and [a diff of a busy fork](../bugs/overload/diff-of-a-busy-fork-exhausts-heap.md).
Looking for more found [a crowd of readers](../bugs/overload/crowd-of-readers-exhausts-heap.md). Each time the code that held the memory did not know that it should pay:
it ran in the background, or side by side with other work on one account, or before the reply had arrived. No test could notice, since the simulated nodes share one large heap.

## How the simulation notices

| Option | Verdict |
| --- | --- |
| Count the pages that are read on the unmetered account | Finds the filters, but not a request that pays for one page and holds 180. Collection reads that way rightly, a page at a time |
| Model ownership: a reply belongs to its fiber, then to its promise | Needs hooks on the hot path, and repeats the assumptions of the code that it should check |
| Walk each node's objects | Cannot see into a suspended fiber, which is where the pages were |
| Keep weak references to the large arrays in what fibers and workers return | Chosen, as `HeapWatch` |

The sum over the references that are not yet cleared is an upper bound, and costs almost nothing. Only when that passes the allowance does the watch collect garbage and look again,
so the verdict is that of true reachability. Only this option was built.

On the old code, six of the seven tests that `ForkMemoryTest` then had failed, each naming the origin of the bytes. The seventh checks answers. Among the existing tests it found one more thing:
`Outcomes.announce` kept a fiber for two seconds for each decision that a silent leader did not take, 32,768 at once in `OverloadTest`. Beyond 2,048 on a lane, a decision is now sent once and without a fiber.
Three more failures were the simulation's own: its client kept every reply, whose cursor shared a node's page.

## A read of many layers

| Option | Verdict |
| --- | --- |
| Charge the sum, and ask all layers as before | Right, but one reader of the 30 layers needs over 300 MB, so nearly all are refused |
| One layer after another | A round trip for each layer, also for a fork of a fork |
| A window of eight that share one reply's room, laid over the result in order | Chosen, as `ScanQueue` |

Scans that are asked ahead never wait for memory. Several fibers that wait on one account each draw their whole need, and a large record in every layer would be held eight times.

The steps, with 32 readers at the end of the 30 forks, three nodes of 512 MiB and four cores of a busy machine:

| Step | Frames that arrived |
| --- | --- |
| Before | None, and all three nodes died |
| `ScanQueue`, and prefetching only what can be paid for | 17; the others were refused |
| A request ends early while others wait for memory | 19, 9 and 15 in three runs |
| So does its reading of the entities that the fork itself changed | 32 and 32, in 22 and 19 s |
| And replies under way are rationed, as below | 32, in 28 s (one run) |

My wrong guess was that the inherited part was the slow one. A profile showed reads of a thousand spans: the fork's changed entities, each through all 30 layers, 60 MB in one step that never looked at the clock.
The same writes in one fork take 7 to 8 s. The chain has to read 150 MB for a frame of 5 MB, twice.

## Replies that are under way

| Option | Verdict |
| --- | --- |
| Draw a reply's room before asking | A scan of a tiny graph would draw 2 MiB, and reads that wait for a dead shard would hold up commits |
| Bound the scans that a replica's lane has with its workers | Does not help when it is the asking lane that is behind |
| Let the reads under way share a 64th of the heap | Chosen. One counter, and nobody waits or is refused |

Reads of a few entities were exempt at first, until [a crowd at one hub](../bugs/overload/crowd-at-a-hub-exhausts-heap.md) killed a node. They now share a second 64th. With one counter for both, thousands of small reads
would have left each frame the smallest page. Asking first with little room, and again if that is too little, would have cost every hub a round trip on an idle node. Neither was built.

## What else was looked at

| Place | Found | Now |
| --- | --- | --- |
| `TypeIndex.prepare` | Its scan runs on a worker, and the lane only takes in and sorts up to 16,384 positions. But each replica could keep 2 MB, and each new type name queued a scan of the whole layer | A lane's replicas share one bound and two scans (`TypeLists`) |
| `ChangeIndex.build` | Runs on a worker. For its memory, see the bug | |
| Reads on the unmetered account | Had no room, so 2 MiB from each shard and records of any size | The same room as any read |
| `Lookups`, `ViewDiff` | Read up to 16 MiB ahead while paying for one page, and took pages of changes unpaid | Pay for both |
| `Timers` | A wait that had ended stayed until its timeout, unless it was the next one due | Swept whenever their number has doubled |
| `Promise.endsBy` | A wait that timed out left its listener on the promise | Removes it |

## What is left

Each node rations only its own reads, so a hub's node may have to queue the shares of many. Collection, the staging of a large delete, and parts of merge and sync
read pages on the unmetered account. Only the number of such jobs bounds those.
