# What queries cost, before indexes and work on the shards

A query reads every record through its gateway. So one that starts at an id costs about what the older calls do, and one that covers a million reaches takes 4 to 40 s. These figures are the starting point for
the speed work that [the design](../design/queries.md) leaves open.

## Method

Three nodes with three replicas and heaps of 1.5 GiB shared four cores of an AMD EPYC with the client, over TLS on loopback. The machine had a load of 120 to 180 on 32 cores, and the nodes had just been started.
**A factor of two or three means little.** Compare neighbouring cells, which were measured in turn.

Texas has 67,313 reaches and is 772 deep. The generated river has a million, and is 5,000 deep. Both were loaded with `import`, with four props each. The fork had given one reach in a hundred a further prop.

Each cell is the median in ms of at least three runs and about 0.8 s, with no warm-up. A call that took seconds was run once. The timeout was 60 s.
Queries ran alone, at strong isolation. The older calls are `entities_frame` and `traverse` from Python in a weak transaction, with the rest done in pandas.
Every answer in Python equalled an independent computation. In Java the first values of each answer were printed, and not checked by a program.

| Question | Query |
| --- | --- |
| Look-up | `MATCH (r:Node {code: $code}) RETURN elementId(r)` |
| Top ten | `MATCH (r:Node) WHERE r.slope >= $least RETURN toInteger(elementId(r)) AS id, r.runoff ORDER BY r.runoff DESC, id LIMIT 10` |
| Group | `MATCH (r:Node) RETURN r.region AS region, count(*), sum(r.runoff) ORDER BY region` |
| Upstream | ``MATCH ({`~id`: $id})<-[:leads_to*]-(r) WITH DISTINCT r RETURN count(*), sum(r.runoff)`` |
| To the outlet | ``MATCH p = ({`~id`: $id})-[:leads_to*]->(o) WHERE NOT (o)-[:leads_to]->() RETURN [r IN tail(nodes(p)) \| elementId(r)]`` |
| Shortest path | ``MATCH p = shortestPath(({`~id`: $id})-[:leads_to*]-({`~id`: $other})) RETURN length(p)`` |
| Two hops | ``MATCH (a {`~id`: $id})-[:leads_to*1..2]-(b) WHERE b <> a RETURN count(DISTINCT b)`` |

## Figures

| | `main`: Python | Java | Older calls | Fork: Python | Java | Older calls |
| --- | --- | --- | --- | --- | --- | --- |
| **Texas** | | | | | | |
| Look-up | 370 | 340 | 650 | 390 | 330 | 42 |
| Top ten | 530 | 430 | 340 | 490 | 450 | 25 |
| Group | 380 | 320 | 280 | 320 | 360 | 35 |
| All upstream, 14,472 | 250 | 240 | 450 | 130 | 160 | 140 |
| 1,000 upstream | 24 | 26 | 43 | 16 | 16 | 15 |
| To the outlet | 24 | 17 | 48 | 19 | 16 | 6.3 |
| Shortest path | 230 | 180 | 55\* | 140 | 150 | 6.3\* |
| Two hops | 10 | 12 | 6.4 | 5.8 | 4.4 | 2.7 |
| **A million** | | | | | | |
| Look-up | 6,400 | 3,900 | 3,400 | 6,900 | 4,500 | 2,900† |
| Top ten | 5,800 | | 2,900 | 7,500 | | 2,300† |
| Group | 5,400 | | 2,200 | 5,500 | | 2,200† |
| All upstream | 42,000 | | 22,000 | 22,000 | | 9,400 |
| 1,000 upstream | 88 | 29 | 81 | 26 | 18 | 39 |
| To the outlet | 180 | 58 | 400 | 140 | 69 | 35 |
| Shortest path | 20,000‡ | | | 12,000‡ | | |
| Two hops | 15 | 11 | 9.6 | 5.9 | 5.7 | 3.9 |

Empty cells were not measured.

- \* Two walks to the outlet, which works only in a tree. The query searches.
- † The first call. The client then keeps the frame that the fork inherits, and in an earlier run the medians were 410, 510 and 110.
- ‡ From an earlier run at a load of 52, in which all upstream took 22,000 on `main` and 12,000 on the fork. In two runs while other work filled the same cores, all upstream on `main` did not end: once within the timeout of 60 s, once before it was stopped.

On Texas's `main`, the `query` command took 1.8 to 2.2 s for a look-up, all upstream or two hops, so starting it decides. A script of 200 times two hops took `shell` 6.7 s.

## What was a defect

| Form | Cause | Now |
| --- | --- | --- |
| `WHERE r.code IN $codes` | The list was searched for each row | A list that is searched 16 times gets a hash table. 10,000 codes among a million reaches take 4.4 s, as any scan does |
| A named path with a condition on its end | Each of the n paths had its links listed before the filter dropped it, which is n² / 2 steps | The lists are made when they are read |

`QueryCostTest` holds both to three times a linear query, by the simulated clock. Before the fixes they took 123 and 13 times as long. On real nodes the path to the outlet of the million had taken 250 ms; the load hides how much of the change is the fix.

## What is left

- A walk is linear: 95,491 reaches took 3.0 s on `main` and 1.3 s on the fork, and 345,491 took 8.8 to 11 s and 4.1 s. A profile of it is flat, with hash tables at a quarter of the samples and the store at a sixth.
  Under this load, a walk of a whole million needs more than the Python client's default timeout of 10 s.
- A shortest path searches from one end, and so reads most of the river.
- A scan of a fork reads all that the fork inherits each time. The older calls keep that in the client, and are ten times as fast from the second call on.

## Warm scans beside LadybugDB

The best of three rounds after each of three restarts, with unchecked answers, gave 3.76, 1.69 and 1.68 ms for the top ten (LadybugDB: 3.82, 4.18, 3.66), and 7.4, 4.9 and 5.4 for groups (8.5, 9.2, 9.0).
Three new clusters under `scripts/time-queries` did not repeat that: 6.5, 8.4 and 7.3 ms, and 8.8, 12.7 and 13.4. The manual has those. They had had less warm-up, and the machine was overloaded, so a quiet run has yet to settle it.

## Beside Neo4j and LadybugDB

A river of a million reaches, 5,000 deep, and a fork that has changed the runoff of 1% of them. Three nodes with default settings shared four cores of an AMD EPYC with the Python client, and queries were strong.
`scripts/time-queries` asks each question for 2 s, takes the median of the next second, and checks every answer. These are the first queries of a new cluster. Each cell is the range of three runs, in ms.

| | First query | Then | `main`, one run | Faster peer |
| --- | --- | --- | --- | --- |
| Filter and top ten | 1,600–3,700 | 5.1–10 | 6.2 | 4.9–5.5 (L) |
| Count and sum in 100 groups | 900–2,200 | 9.9–16 | 14 | 10–13 (L) |
| Sum over all that is upstream | 4,000–6,900 | 11–14 | 14 | 1,400–1,500 (N) |
| The 5,000 reaches down to the outlet | 54–76 | 6.8–9.6 | 11 | 12–18 (N) |
| The same as `nodes(p)` | 110–130 | 7.7–11 | 13 | 18–25 (N) |
| Shortest path | 28–42 | 5.3–5.4 | 8.0 | 580 (N, two runs) |
| Two hops | 6–10 | 0.8–0.9 | 2.3 | 1.4–1.5 (N, two runs) |
| Look-up by an indexed code | 2,200–2,400 | 0.7–0.8 | 2.2 | 0.1–0.2 (L) |
| Count of headwaters | 970–1,300 | 5.4–6.4 | 7.6 | |
| Median | 490–590 | 320–370 | | |

N is Neo4j Community 2026.08.1 over Bolt, and L is LadybugDB 0.22.3 inside its client. Each ran at the same time on four other cores, had the same river, and was asked from Java. Their figures are the best of up to three rounds.

Scans get faster once their code is compiled. Below is the script's second round on the fork, with only these two questions, in each of three runs. Other work kept the machine's 32 cores busy, at a load of 48 to 80.
L ran after each on the same four cores, and has the range of its three rounds. All answers were checked.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Filter and top ten | 6.5 (L: 3.7–6.4) | 8.4 (L: 4.7–6.3) | 7.3 (L: 7.2–7.4) |
| Count and sum in 100 groups | 8.8 (L: 8.6–14) | 13 (L: 9.0–16) | 13 (L: 16–19) |

- The top 20 in each of 200 forks of Texas's 67,313 reaches (`--scenarios 200`) take 240 ms, and 2.2 s the first time. This and the following are single runs.
- With 20,000 braids (`--braids`), the upstream sum takes 30 ms, all that lies downstream 46, and the shortest path 109.
- Among 3,504 airports (`--airports`), the top ten take 2.4 to 4 ms, groups 5 to 6, a shortest path 4 to 6, and two hops from Frankfurt 12 to 14.
- On 24 nodes that share 20 cores, the fork takes 18 ms for the top ten, 14 for groups, 14 for the sum, 10 to the outlet, 8 for the shortest path, and 3.6 for a look-up. `main` takes 24 to 35 for each of the first five, and 12 for a look-up.

In a profile of a small night on three nodes, with one prop of eight indexed, the index took 0.1% of the processor time, and 0.7 to 0.9% once every fork had been searched.
