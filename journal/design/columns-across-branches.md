# Columns and aggregates across branches

**The problem.** A percentile by reach over 200 forks of 26,621 reaches took 45 s on three nodes with three cores, where DuckDB took 0.28 s on Parquet. The only way was to fetch 5.3 million rows, each cell as a message and then as a Python object.
Nothing computed across branches, a scenario that never ran showed its parent's results, and a misspelt name gave an empty answer.

**The floor.** Each fork has written its own 26,621 values, so 5.3 million records must leave the store, at about 150 ns each. That is 0.8 core-seconds, and 2 s on three cores allow 1.1 µs for a cell in all.

## Reading a fork

| Option | Result |
| --- | --- |
| The [tables](tables.md) of queries, with the result in columns | 26 s the first time and 7.5 s again, with 62 and 12 core-seconds on the nodes. A fork that has rewritten every row exceeds a patch, and gets a table of its own after the attempt. Rows then travel to the gateway as values. Tables also leave out values over 0.5 kB |
| **Merging the fork's own layer with the parent's wanted records**, on the gateway's workers | Chosen. Two cursors over packed pages write Arrow's buffers, with no object for a record. It knows which layer a value is from, which `inherited=False` needs. It needs no new message between nodes, so it works during an upgrade |
| The same on the fork's replica | Not built. It would send 21 bytes for a row and not 45, but each node would need the parent's records. The transfer is about 8% of the nodes' time |
| Keeping each fork's columns for the next question | Not built. These would take 112 MB of a cache of 170 MB, a larger ensemble would never hit, and the client keeps its table anyway |

The parent's records are kept in pieces of 0.5 MB, with only the wanted props. Forks that are made one by one have different stamps, and the first design asked the parent's leaders what had changed, for each fork and piece.
Now one question covers all stamps up to the newest fork's. Its answer is a superset for each of them: a version that a living fork sees cannot have been pruned, nor the one that hides it.

A rare type is found by the shards' lists, as in a query. With `inherited=False`, a fork that has set little looks its few headers up, and reads no pieces.
A plain query that only lists ids and props of a fork takes the same path.

## The wire

A column is a byte of kind for each row, and Arrow's buffers for the kinds that occur. So it is lossless, and serves rows as well: the first page is sent before anyone knows which the program wants.
Arrow's Java library would have needed one type for a column, and brings its own allocator onto the node. pyarrow wraps the buffers as they are.

Arrow fixes a stream's schema before its first batch, and props have no declared types.

| Option | Why not |
| --- | --- |
| Taking the types from the first batches | Fails late, on the one scenario that wrote a float, or on a column that begins with nulls |
| A pass for the types on the nodes | Doubles their work |
| Unions | polars and Parquet have none |
| **Fetching all batches first**, beyond 128 MiB into a file | Chosen. An error then comes before any row, and DuckDB, which asks for the stream three times, costs one fetch. `arrow(schema)` streams for those who know the types |

Ids stay plain strings. polars would make categories of a dictionary, which do not join with strings.

## Aggregates

They run on one gateway, so that every client and the console have them. The plan is cut at the first step that compares rows. Each branch runs the part before that in a transaction of its own, six at a time, and is added in the order given, so `collect` is repeatable.

| A branch gives | When |
| --- | --- |
| Its columns | A scan of one type feeds the aggregation, and either the branch is small or its totals would be as large as its columns |
| Its unfinished totals, which tables can make | Otherwise, unless an aggregate has `DISTINCT` |
| Its rows, or its best few | Otherwise |

Branches have mostly the same entities in the same order, so a row's group is guessed from the branch before, and confirmed by comparing bytes. A percentile now keeps 8 bytes for a value, and not 32.

What is a node, once rows have met? If each branch's were different, `WITH r, avg(r.peak)` would silently give each scenario's own value, which was the trap in the first place. So nodes group by id. Reading a prop of such a node is refused, since any one branch's would be a guess.
Nodes that are only sorted or collected carry their bodies along.

3,000 branches take longer than a timeout. So the work goes on in a fiber within the user's share of the lane, the client gets empty pages meanwhile, and the timeout holds for each branch.

## Warnings

No shard knows which names a branch lacks, and a list of names would cost every commit. So warnings are a second request, made when a program asks, which reads until it has met every name. The command line asks only if a column is all nulls or zeros.

## Parquet

| Option | Result |
| --- | --- |
| Hardwood 1.1, which can write and has a setting for its batches | Still refuses the 8 spare bytes in fastparquet's pages, by its source |
| Apache's library 1.18 | Fails without JTS even for plain columns, and that has licences of Eclipse's |
| **Apache's 1.15.2**, with `parquet-floor`'s stubs for Hadoop | Chosen: 10 MB |

An export could have put all props into one column of JSON, which nobody can query. It gives each a typed column, and keeps in `~props` only what that would change: other kinds, integers among floats, and NaNs with a payload, which the library makes the usual one.

## Bugs on the way

The first two were found by reading the code, after the seeded comparison had passed, and the third by its seed 114. Each has a test in `AcrossTest`.

- With `inherited=False` and headers that are looked up, an entity was lost if a page of the fork began with its prop. Its header sorts before that page, and the page before did not name it: 4,999 rows of 5,000.
- A scan at a stamp that only the branch's own retention kept was refused as expired. It had borrowed the tables' test of retention, which may be too strict because a query falls back from it.
- With `inherited=False`, a value showed that the parent had replaced. The fork had changed the entity's type twice, which copies the header with its first values, and the parent's later record was passed over. Now it blanks the cell.
  Such a header's other values still count as the fork's own: nothing stored tells it from that of an entity which was deleted and created again.

## Figures

`clients/python/time-ensemble`, with forks that were made one by one. Three nodes with heaps of 1 GiB and the client shared three cores of a machine whose other cores were all busy. The nodes had just been started, and the ways ran in this order.

| Way | Seconds, in successive runs | Core-seconds of the nodes | Of the client |
| --- | --- | --- | --- |
| Rows into pandas, in release 0.4.1 and on another day | 45, 48 | | |
| `across=True` | 4.4, 2.2, 2.2, 1.9, 1.8, 1.9 | 10.2 to 3.6 | 0.03 |
| `scan`, and DuckDB | 3.2, 2.4, 2.5 | 4.9 to 2.9 | 3.3 |
| A plain query on each fork, and DuckDB | 3.6, 2.8, 2.8 | 4.5 to 3.0 | 3.7 |

Straight after loading forks of one stamp, on the same busy machine, `across` took 2.8, 1.8 and 1.6 s, a scan with DuckDB 2.7, 2.2 and 1.8, and that with DuckDB held to three threads 2.0, 1.7 and 1.9. The greatest peak of each fork took 0.9 s.

| Change | By itself |
| --- | --- |
| A plain query of columns takes the scan's path | 26, 7.8 and 7.4 s became 3.8, 2.6 and 2.7 |
| One question for all forks' stamps, pages of 4,096 records, guesses in arrays, and room for a value of each branch | Together no gain that the noise let through: 2.6 and 2.9 s before, 3.8 and 3.4 after. The profile lost most of the heap's marking, and showed 23% in the cache misses of groups |
| Adding a batch's floats in a loop of its own, to accumulators that one array names | 3.8 and 3.4 s became 2.2 and 2.2. Each row had waited for five dependent misses. Against the first design in one run, its last three of six: 1.9, 1.8 and 1.9 s, and 2.4, 3.8 and 3.1 |

**What still stands in the way.** The first run after a start misses the 2 s: it takes 6 core-seconds more than a later one, on three nodes that all compile the same paths. In a later one, reading the store and merging take about a quarter of the nodes' time each or less, and nothing else has over an eighth.
Of a scan's 2.4 s, fetching took 1.2, Arrow's arrays 0.15, and DuckDB 1.0, with a thread for each of the machine's 32 cores. It can begin only after the last batch.
