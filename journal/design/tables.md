# Scans and walks run on tables

## The problem

Every record of a query travelled to its gateway. Among a million reaches, a filter took 4 s and a walk 12 to 50. An embedded column store took 5 ms for the first, and Neo4j 1.8 s for the second.
A replica needs about 2 µs to scan and decode one reach, so sending the filter to the shards could gain only a factor of two on four cores. The values have to stay decoded, and forks have to share them.

[The manual](../../docs/design/queries.md) follows one query through the result. These were the choices.

| Question | Choice | What else was weighed |
| --- | --- | --- |
| What comes back? | Too many rows, on which the whole plan runs again. Only totals have a merge of their own | Cutting the steps out of the plan needs a second operator for each, and a third for entities that the transaction has edited |
| How is it made fast? | The ordinary formulas run, on as few rows as the columns allow: one for each different value, or one on each side of a bound | Vector operators would spell out nulls, NaN, 1 against 1.0 and overflow a second time. The price: `sum(a * b)` takes 54 ms where `sum(a)` takes about 10 |
| And errors? | The site declines, and the gateway scans that range and meets the error itself | Sending errors needs positions, and would report some that a `LIMIT` spares |
| Who lays a fork over? | The node with the table. The gateway only names the view | A patch at the gateway has to be sent with each query: 10,000 ids take longer than the scan |
| When is a patch still good? | The fork's shard says since when the layer has been the same, from a watch that exists only while queries ask | The shard's own time of the last write is not exact after a restart, and misses rewrites |
| Where are tables kept? | At the image's holders, and at the shards until there is an image | The image's rows alone would have to be decoded by each query. Tables at each gateway would not scale past one node's heap |
| When does a walk use one? | It starts in the ordinary way, and switches once such walks have cost about as much as the table | Always: a three-hop walk would wait seconds for a table. By an estimate: nothing knows the size of a basin |
| How are reaches numbered? | Depth first from the outlets, so that a basin is one range | Breadth first came first, since braids and changed links seemed to need lists of ranges. They need only one bit set of exceptions, at which a range stops. Breadth first is still about a third faster for a walk that must visit every reach in turn |
| How are links counted after a scan? | As a column, which the table's own scan fills | The topology could count them too, but it needs the whole graph on one node |
| Keys and props of a path's links? | Read by the gateway when they are first looked at | Keeping them would double the topology, and `length(p)` and `nodes(p)` need neither |

## What each change gained

A fork with 1% changed among a million reaches, three nodes and Python on four cores of a machine with a load of about 50. Single medians, in ms, so only the large steps are firm.

| Change | Question | Before | After |
| --- | --- | --- | --- |
| Fragments on tables at the shards | Top ten; groups | 5,800; 3,900 | 17; 17 |
| The same at the image's holder | Top ten; groups | 17; 17 | 13; 15 |
| Walks on a topology | All upstream; shortest path | 37,600; 54,400 | 110; 96 |
| Bounds for each 64 rows, with kept plans | Top ten | 13 | 5 |
| Kept plans | Two hops | 3.2 | 1.5 |
| A walk's rows sorted before columns are read | The sum's share of the profile | 45% | 9% |
| One look-up for each group in a batch | The grouping's share of the profile | 37% | 30% |

The last two hardly moved the times. A fifth of a walk's time goes to allocating its arrays. The manual has the figures from a quiet machine.

A second pass had a machine with a load of 100 to 250, so these are the fastest of each run's queries, in ms.

| Change | Question | Before | After |
| --- | --- | --- | --- |
| Every aggregate merges; percentiles by quickselect | Median; deviation in 100 groups | 2,360; 1,740 | 290; 24 |
| `collect` merges, and Python reads a datum without asking for its kind | Path to the outlet; of that, Python | 13.7; 2.9 | 9.0; 1.8 |
| Depth-first numbers, and ids fetched in batches | Path to the outlet | 9.0 | 6.9 |
| A breadth-first loop without calls. Deleted again | Sum upstream | 60 | 34 |
| Ranges in its place | Sum upstream; shortest path | 34; 110 | 18; 151 |
| Searches skip dead ends | Shortest path | 151 | 5.6 |
| One search for many ends | Shortest paths to 10,000 reaches | over 30,000 | 4,400 |
| A path knows its weight without listing its links | The same | 4,400 | 1,900 |
| A large walk tests its condition on the whole table | `ANY SHORTEST` to a filtered end; a condition on each step | 590; 320 | 165; 150 |
| Degrees as columns | Headwaters; count of all links | 8,700; 8,400 | 8; 8 |

The path to the outlet looked like a cost for each row, but a quarter of it was cache misses: numbered breadth first, each step downstream lay in another line of every array.
An undirected walk with a condition was declined in any braided river, only because the table could not tell whether the start lay on a cycle. The shortest such cycle follows from the depths at the two ends of each shortcut.

## What it costs

- A first query is still a scan, and a first walk two, besides the image's build. A further prop makes the table anew.
- A query that needs whole entities after a weak filter pays for a table and is then declined: 6 s for a million, and 12 to 16 s in a process that had just started. Such scans took 4 to 6 s before.
- A percentile's state is all its values, so those still travel to the gateway.
- Four threads of scans and walks beside one writer, which committed 500 times a second, left its p99 at 6 to 7.5 ms, as without them. They got through 8 and 16 queries in 6 s, so giving way costs them a factor of ten or more.
- With each of three nodes frozen in turn, all answers stayed right, and the next scan or walk took up to 8 s.

## Tests

`PushdownTest` asks each random question twice: of the graph, and of a list of maps from a model. It passed 40 seeds with faults and 40 without. Its failures so far were the model's own.
`TablesTest` checks that tables really answer. Its tests fail if pruning is ignored, if flags are not passed on, or if the answer does not count as read.

One wrong answer was found by reading, before any release: after `WITH` had dropped a walk's end, a subquery could reuse the name, and its pattern was then tested on the walk's end.
Another showed on a real cluster before it was committed: every reach counted as a headwater, because the image has no incoming links. The random test's graphs were mostly too small for an image. Such columns now come from the shards, and `TablesTest` asks for one once the image stands.

`IndexesTest` counts the store's steps with one replica. With three, one seed in twenty sent the search to a replica that had yet to make its list.

## Left

Ranking and grouping need several hundred queries before their code is compiled, and until then only equal the column store or trail it. Tables are also made a second time once the image stands, which stalls one query for 1 to 3 s.


A walk needs all entities in one node's heap, so a graph of billions is still walked entity by entity. A scan that needs each entity whole takes 8 s for a million, and one that looks at both ends of each link 18 s. Their profiles are flat, with nothing above 8%.
