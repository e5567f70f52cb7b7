# Work that a commit did for nothing

## The problem

In a profile of the night on 600 warm nodes, a commit costs 408 µs, of which about half is Java. Few methods there take as much as 1 µs.
The code and its data are cold: a leader applies a commit one beat after it has checked it, and waits for memory again at the same slot of the row cache.
So what counts is the number of objects that a step touches, and of calls that cannot be inlined. Protobuf's library alone is under 36 µs, and dispatch stubs take 13.

## What was built

| Change | What it removes |
| --- | --- |
| `Packet`: appends, acknowledgements and heartbeats have fixed layouts | Five levels of nested protobuf, each with a builder, a pass for sizes and virtual calls |
| `JournalWriter` encodes the journal's record while the entry is applied | Eight lists for each entry on each replica, and a `ByteString` for each key |
| `CachedWords`: a page of a layer's filter remembers where it lies | A search of the cache's index for every read, check and write |
| `TlsSocket` passes its buffer's address | Two calls from C into the JVM at every `send` and `recv` |
| A state machine gets a view of its entry | A copy on each replica, 810 bytes a commit in all |
| Small ones | A member's second map, look-ups of the catalog's figures, a load for each change's column |

Each by itself, as a percentage of all samples but the compiler's, in the night on 6 nodes and four cores. Other programs used those cores too, and both later runs fell behind and refused requests, so these are rough.
The first of them made a tenth of the rate, and is left out.

| | Before, on 600 nodes | Before | After |
| --- | --- | --- | --- |
| Parsing and writing packets | 2.35 | 2.64 | 1.14 |
| The journal | 1.35 | 1.26 | 0.37 |
| The layers' filters | 1.76 | 1.20 | 0.49 |
| The buffers' addresses | 0.52 | 0.46 | 0 |
| Fragments of entries | 0.31 | 0.50 | 0.13 |
| The small ones | 0.85 | 0.74 | 0.33 |

All together, on 18 nodes of a quiet machine with 32 EPYC cores, at 6,156 commits a second for 25 s after 55 of warm-up. The builds ran in turn, and all checks passed.

| | Before | After |
| --- | --- | --- |
| µs a commit | 516; 441; 475 | 418; 421; 416 |
| Edit p99, ms | 19; 17; 22 | 17; 17; 17 |

The medians differ by 12%, but the first run met a busy host. The shares suggest 4 to 5%, and the whole runs' processor time fell by 4%.

## What it costs

- A common envelope is up to 20 bytes longer. A new field of one must be added to its layout; `PacketTest` fills envelopes from their descriptors, and so finds one that was not.
- The journal's fields are no longer packed, which adds a byte to each. That is less for an entry of one commit, and about 7 bytes more for each commit of a large one. Protobuf reads both forms, so the format is the same.

## Not built

Figures are µs a commit in the profile of 600 nodes.

| Change | It costs now | Why not |
| --- | --- | --- |
| A session bound to its branch and replica | About 2 | The catalog's flat copies have already made those look-ups cheap |
| Rows changed in place | 1 for the copies | Finding the row costs more, and would stay. A [later trial](in-place.md) bore that out |
| Records that stay bytes from the request to the row | 5 to parse, 5 to plan, 4 to parse entries | The limits and the plan would be written twice, and old logs need the old parser |
| The image's lists in the order of their ids | 4.5 of a holder's 9 are spent finding lists | Replicas send them by hash, so a holder would need twice its memory while it sorts. Only ids that are numbered along their links would gain |
| Longer rests for the scrubber | 3.6 | It works a fixed share of the time, so it can only become cheaper by finding damage later |
| Compiling the sync threads' loop sooner | 2.2 | After minutes it still runs in the interpreter. That should end by itself in a night of hours |
| A commit that waits without a fiber | About 1.5; the stacks of all fibers are 2.7 KB of garbage | See [the direct path](direct-path.md) |
