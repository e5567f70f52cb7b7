# The turn of a hot entity

## The problem

Transactions that read and then write one entity of `main` take turns. A turn was six round trips, so at 2 ms the entity served 60 a second, and the aim was 130.
On 1,000 nodes, 0.5.0's strong p99 stayed at 3 to 4 s while the edits' fell to 0.7, with "many transactions are queuing for the same entity".

| Step | Round trips before | Now |
| --- | --- | --- |
| The prepare goes out, is replicated and answered | 2 | 2 |
| The decision reaches the hot shard | ½ | ½ |
| The next in the queue gets its lease | ½ | Beside the prepare |
| It reads all its entities again | 1 | ½, for the answer alone |
| The other shards prove their leaders again | 1 | 0 |
| The client | 1 | 1 |

## What each change gains

In the simulation, 32 clients on 9 nodes and 16 shards each read four entities and write two. Nodes are 1.75 ms apart, and clients are beside their gateways. Two seeds agreed within 1.

| Each row adds to the one before | A second | With 200 weak writes a second to that entity |
| --- | --- | --- |
| As it was | 91 | 92 |
| A read that was turned back keeps the proofs of all its shards, and reads above their clocks | 109 | 109 |
| The lease is granted when the commit before it is prepared | 112 | 109 |
| A leased read sees a prepare's writes once it is decided, and does not wait for that entry | 147 | 115 |

The early grant alone gains almost nothing, since the decision's own replication had been hidden behind the grant and the second read. Only with the last change does the turn get shorter.

Weak writes take most of that back. They wait for the decision, go before the next reader, and must be replicated before it may see them. That turn is five round trips.

**On real nodes the aim is missed.** A delay line gave all connections, the clients' too, a round trip of about 2.1 ms. Nine nodes and 32 clients shared ten cores of a quiet machine, and each build ran three times in turn.
0.5.0 served 53 to 57 a second, and this release 71 to 82: 1.4 times as many. Four round trips alone allow 119. The turn takes 13 ms, so 4.5 go to the sync, to nine hops between half-warm processes, and to the slowest of four shards.
130 a second need three round trips, and warm nodes.

## Not built

| Option | Why not |
| --- | --- |
| Send the data with the grant, and check the other entities only at the commit | The program would see entities of different stamps |
| Let the next reader see a prepare that is not decided | The program would see writes that may abort |
| The other shards answer the hot one directly | Half a round trip. But a gateway may withdraw prepares as long as nobody else has heard that all are durable |
| Send the client to the hot entity's leader | One round trip, so three in all. It needs both clients to learn routes by entity |
| Let a reader overtake waiting weak writes every other turn | A tenth, by arithmetic, and only in a long queue |

## Tests

The early read first covered adds too, and [gave a wrong answer](../bugs/transactions/repeated-decision-hides-an-add.md) that these tests could not see, since they only set.

`HotEntityTurnTest` compares everything that a transaction read with a later read at the same stamp, under faults. It caught both planted bugs that change an answer: no overlay, and the prepare's stamp in place of the commit's.
Those tests were first written over the five of `HotEntityTest`, so this change landed without them. They were restored.

## Referring clients to the leader

Commit 9bc7af69 had a gateway name the entity's leader to a client whose last four transactions all queued there, by the advice that both clients already follow. I expected three round trips in place of four.
Nine nodes and 32 Java clients on a quiet machine, with a round trip of 2.2 ms, served 87, 91 and 87 a second. The commit before served 86, 85 and 77, in turn with it. So it was taken back, and **130 is still missed**.
I did not trace why. A guess: the next reader must read its other three entities again above the decided commit's stamp, and that round trip was hidden behind the decision's way to the hot shard.
