# Witnesses

## The problem

A strong snapshot's stamp must hold every commit that was acknowledged before it, whatever the clocks say. [Stamps on demand](stamps-on-demand.md) spared `run` the round of all leaders, and nobody else.
When `torture` began beside [a tenth of the whole test](../measurements/whole-test-tenth.md), nodes that only hold `main` went from 190 to 1,150 packets a second, and nobody knew which of its calls did that.

I counted each kind of call in the simulation, on 100 nodes and 409 shards. The rates are estimated from `torture`'s loops. Below about 10 packets the count is noise.

| Call on `main` | Packets | A second | A node's packets a second |
| --- | --- | --- | --- |
| A strong transaction outside `run`, or a look in `run` | 427 | Up to 100 | Up to 430 |
| A fork | 1,104, and 69 entries | 1 to 3 | 11 to 33 |
| Four overlapping writes of the same two shards, with their occasional barrier | 106, and 31 entries | Some | Under 10 |
| A weak edit, a strong read in `run`, a read of the past | Under 10 | Hundreds | Under 20 |

So it was the looks. The simulation counts no bare TCP acknowledgements, and the run also had more marks, which may be the rest of the 960.

## Options

Either the reader talks to all who may have committed, or each writer to somebody whom the reader asks.

| Option | Why, or why not |
| --- | --- |
| One call to each node, shared by all gateways | [Forks do that](fork-rounds.md). It is 2,000 packets on 1,000 nodes, so it could run ten times a second, and every look would take 100 ms |
| Writers get a range of stamps in advance, and readers take its end | Nothing for each commit. But that end lies in the future, so each read drags its shards ahead and uses the range up. And a node of `main` has four commits a second, so there is nothing to batch |
| The gateway tells the witnesses | It knows the stamp only after the commit, which adds a round trip. It also misses commits that others resolve or read |
| Witnesses with leases, as first sketched | A writer that is cut off goes on after a wait. That rests the promise on the clocks' rates |
| The catalog as the witness | Its leader would be in every commit, and its stalls too |
| **Witnesses that never recover, switched on by demand** | Chosen |

## The design

Five witnesses each keep a highest stamp in memory. A leader tells two, beside the entry's replication, and a reader asks four. Each calls the rest only if one is 8 ms late.

**The step that made it small** was to give up recovering a witness. The first sketch had a restarted one learn from the others, with epochs for changes of members. Now a witness draws a token when it joins, and to an unknown token it answers "not serving", for good.
A reader cannot count that answer. A writer can, since no later reader relies on that witness. So a restart, a dismissal and a full stop are one case, two such answers end a panel, and nothing is stored.

A shard logs its panel, so that a new leader or a split's child knows it without the catalog. The catalog has a floor for the commits from before.
Everything that shows a commit waits for the witnesses: its reply, a refusal that reports it, a strong read, and the holds of a large merge. I first thought of the reply alone. But then a read could show a commit that a later stamp lacks.

**Two of five, and not two of three.** A cut that leaves a leader with fewer than two witnesses stops its commits. No design without a timer avoids that: a reader on the other side cannot tell such a leader from a quiet one.
With the catalog's members on the panel, the side that has the catalog always has two. On up to five nodes every node is a witness, so nothing is lost.

**Only on demand.** A wake-up of a thin node costs 0.25 ms, so two replies for each of 6,000 stamps a second would be up to 3 cores for a night that never looks. The first look asks for a panel, and a minute without one ends it. That also confines the limit above.

## What went wrong

- The keeper replaced a panel ten seconds after one witness fell silent. In a cut some shard has no majority, so no new panel could follow, and readers lost one that worked. It now asks all leaders first.
- On 1,000 nodes, 0.5.0 withheld 11 of `torture`'s stamps, where the round gives up on a leader after a second. That can still happen in the seconds before there is a panel. So a look now keeps trying for 5 s after a lane's first such failure.

## Measured

In the simulation, on 24 nodes with a round trip of 1.75 ms. Cells are packets between nodes, beyond an idle cluster's, and the median in ms.

| | 96 shards, no witnesses | 96 shards | 1,024 shards | 16 shards, which never have any |
| --- | --- | --- | --- | --- |
| A read with its stamp | 102; 6.0 | 14; 3.9 | 14; 4.0 | 67; 4.8 |
| A read and a write, with the stamp | 104; 10.2 | 23; 8.3 | 26; 8.3 | 72; 9.1 |
| A weak edit beside looks | 4 to 7; 4.3 | 12; 4.4 | 15; 4.4 | 5; 4.2 |

With any one node paused, other than the gateway and the leader that is read, a look takes under 40 ms. By design a commit sends four more packets for each shard that it touches; the rest of that row's difference is noise in the idle count.

On real nodes, one Java client ran one transaction at a time. Each build ran three times in turn on a quiet machine of 32 cores, and cells are the ranges. Packets are TCP segments with the client's, less an idle cluster's.
The nodes were half warm. The newer build also has the other changes of this release.

| A read with its stamp | 0.5.0: median ms; packets; processor ms | Now |
| --- | --- | --- |
| 24 nodes, 96 shards | 4.2 to 5.6; 112 to 121; 14 to 19 | 2.2 to 3.4; 15; 1.7 to 2.6 |
| 3 nodes, 1,024 shards | 8.6 to 10.5; lost in the idle count; 10 to 15 | 0.6 to 0.9; 8; 0.6 to 1.0 |
| 3 nodes, 16 shards | 4.0 to 5.1; 37 to 44; 5.3 to 7.1 | 4.1 to 4.8; 38 to 44; 5.6 to 6.3 |

Both aims are met: 15 packets where 30 were allowed, and 1,024 shards are faster than 16, which still pass a barrier so that readers never conflict.
Beside looks, an edit on 24 nodes took 9 to 11 packets against 4 to 5, and 3.1 to 5.1 ms against 3.0. On three nodes it took 1.7 to 2.1 ms against 1.3 to 1.5. That client is so fast that it meets the 2 ms which a lane leaves between its calls to witnesses.

With `--disconnected`, `torture` now accepts that a pipeline's stamp is withheld. `torture promises --shared` held on six nodes and 40 shards, through an upgrade from 0.5.0, a kill and a pause.

## Planted bugs

`WitnessedStampsTest` pushes a shard ahead of all others before each commit, delays calls to witnesses at random, and looks through a client that has no stamp of its own. Eleven bugs were planted one at a time.

| Planted | Caught at first |
| --- | --- |
| A reply, a refusal or a strong read does not wait; a writer needs one witness; a reader needs three, or counts one that has restarted; a split forgets the panel | Yes |
| No floor | No. The test's client passed its own last commit along, which hid it |
| A large merge does not wait; a leader trusts a stale catalog; the keeper ends a panel that it cannot reach | No. Random faults do not reach these, so each got a staged case |

All eleven are caught now.

## What stands in the way

- The first looks after a quiet minute still call every leader, for about 2 s.
- With two witnesses away, readers ask all leaders again. A cut of a tenth of the hosts does that about one time in ten.
- One look a minute keeps the writers paying.
