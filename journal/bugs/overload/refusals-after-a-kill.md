# The Java client refused calls that a failover had only delayed

**Found by** a benchmark in [packing.md](../../design/packing.md): 703 errors when the leader of the packed forks was killed.

**Cause.** Those were not traced then. At the same load now, nearly all refusals were the client's own. It took a queue that had stood for a second for an overload, but a cold successor needs two or three to work off what piled up, and the calls had ten.

**Fix.** A queue may stand for half of the timeout, up to 5 s, as long as its calls wait for less than a quarter of that.

**Measured.** `night.json` at 2,052 commits a second on 6 nodes, with 30 forks and the busiest node killed. Nodes and generator shared 4 cores with other work, at a machine load of 40 to 220, so the runs differ much.

| Client | Refused, in each run |
| --- | --- |
| A second of grace | 1,594; 47; 1,399; 4,446; 0 |
| 5 s, however long the queue | 0; 30,717; 0 |
| **5 s, while the queue is short** | 0; 50 |

The second row's collapse came beside a build on the same cores, but it is what refusing early prevents, so the bound was added.

**Still open.** Where the survivors have no processor time to spare, some calls are refused. The power cut on 60 machines was not repeated.

**One hot entity** is as before. `main-only.json` on 20,000 entities gave strong transactions a p99 of 7.1 s and 11,365 refusals of all kinds at 4,000 commits a second, and 5.7 s and none at 2,000, on the same contended cores.
Transactions that read and write one entity [take turns](../../design/lock-table.md), each for a few round trips, so any higher rate must queue or be refused. `add` and `require` take no turns. A crowd that waits for its answers is [now served](crowd-at-one-entity.md).

**Cost.** A slowly growing overload is shed up to 4 s later.

**Since then** the client [keeps the excess back](../../design/client-backlog.md), and needs no grace.

**Tests.** The Java client's `BacklogTest`.
In the simulation, a tenth of those errors are `OUTCOME_UNKNOWN` (490 of 5,155 on seed 1). The commit gets no answer from its overloaded node, and neither does the question about its outcome before the client's timeout. A later question settles it.

What is open is marked as expected to fail in `SlowNodesTest.nothingIsRefusedWhenALeaderIsKilledAtTheirCapacity` and `ContentionTest.transactionsThatComeFasterThanOneEntityServesThemAreNotRefused`.
The first needs a cold successor: with a warm one, the simulated nodes refused nothing, even at their full capacity.
