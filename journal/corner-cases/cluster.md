# Thresholds of the cluster

As of 0.6.0. The manual has today's design of the [cluster](../../docs/design/cluster.md) and of [load and memory](../../docs/design/load.md).

## Slow machines

| Who decides | When | Then |
| --- | --- | --- |
| The leader (`SlowLeader`) | For half a second, its lane is kept from its work for 30% of the time (20% if it runs for less, and for 1.2 s if it is not full), its log's syncs take over 25 ms, or 2% of its packets are sent again | It has its followers measured, and hands its groups to those that do much better and have room. It takes none back for 10 s, or up to 80 s if it stays slow or is soon slow again |
| The controller | For three seconds, a node answers surveys 30 ms late and five times as slowly as most. Or its machine resends over 2% of its TCP segments, has a quarter of its time stolen or, in a [busy](../../docs/design/cluster.md#changes-under-load) cluster, syncs in over 50 ms, and five times as much as most | It hands over its leaderships, and `status` names it. It may lead again after 15 s in good order |
| The controller | A machine's *noise* is 15 points above a follower's, and 1.7 times as high. For the catalog it takes 30 points | That follower leads |

Noise is the percentage of the processor time that a machine wanted in the last half minute and that its hypervisor withheld. The catalog has it for each host. New forks start on quiet hosts, where a second full lane counts as 20 points.

## Balance

A lane is **overloaded** if it has work for over 80% of its time, or if it leads forks and would have no time for those of a peer that failed.
In its first 30 s as a busy leader, while its caches and code are cold, the bound is 95%.

A change costs a cold cache and new connections, so the controller first waits for the overload to pass. The other busy lanes tell it for how long. A calm second undoes a quarter of an overloaded one.

| Cause, as the log names it | The lane | Seconds |
| --- | --- | --- |
| `HOT` | Is 95% busy, and serves 1.3 times the requests of the others, or twice if they are overloaded too. Or it serves five times [`split_load`](../../docs/design/cluster.md#rules), for one branch or as the only busy lane. | 2 |
| `CROWDED` | Is only 65% busy or more, but serves twice the requests of the others. It gets the first three remedies below | 2 |
| `CONGESTED` | Is overloaded, and its forks make its machine send late. A handover is tried first, if other lanes share the blame | 4 |
| `COMMON` | Is overloaded together with most others, as in a burst or a cold start | 25 |
| `UNKNOWN` | None of these | 9 |

The controller does the first of these that leaves the receiving lane clearly less busy than this one was:

1. It hands a lesser shard's leadership to another replica.
2. It splits the main shard between two branches. A busy fork so sheds its neighbours, and keeps its warm lane.
3. If the lane is 80% busy, or 95% on a starved host, it moves a lesser shard to another node of the copyset, or to the idlest other set, the leader's replica first.
4. It divides a branch between two replicas.
5. It hands over the main shard. If the lane is 90% busy, it may also split that shard in order to move a part, or else move it whole.

Only a shard that serves over `split_load` requests a second is split, and a shard is handed over for load once a minute at most. Busy forks are not copied for load within 30 s of getting a new leader, which is only cold.
An idle host is expected to wait for its cores as long as the working ones do. While a quarter of the hosts lead no forks, no other
is given more than the mean of those that lead some. If no lane has room, nothing changes.

When both parts of a split would have fitted into 55% of a lane for five seconds, the new part returns to the other's leader. That wait doubles each time for the same shard. Within 30 s of any overload, no part is copied back, and it must fit at its full cost.
Work that joins a busy lane is reckoned at half its former time, since it shares that lane's batches.

A host is **starved** if its lanes get a core for less than two thirds of the time in which they have work. It is given no load. If most others are starved too, only its `HOT` lanes are helped.

A node whose data fills 80% of the disk space that it can use gives its largest shards to nodes that stay below 70%.
A shard larger than `split_bytes` is split in any case. A split copies nothing. It falls between branches unless one branch has
nearly all of the load or most of the data, because a branch on one shard commits in one round. Load divides a branch only in a cluster with more nodes than replicas.

The catalog lists a new shard just after the split. If it is lost in between, the shard still serves: a node that meets the split finds the new shard among its own replicas, by the
order to split in its copy of the catalog, or by asking the nodes of the shard that was split (`UnlistedShards`).

When nothing is being repaired, and no lane has been overloaded for 30 s, the controller also evens out the number and size of replicas, between copysets and within them, and the
number of leaders. It leaves out shards of forks that have over 30 commits a second, shards whose leaders are overloaded, and lanes that would be more than half busy.

A node reports within 0.3 s however far behind its lanes are, with their last figures. The size of a shard without commits may be
ten seconds old. For 15 s after a shard has regained its majority, it is not split or moved for its load, since its backlog looks like overload.

## Long tasks and jobs

| Work | How it is bounded |
| --- | --- |
| A loop of reads | It gives way before the next read |
| One read | Its page ends early. Scans of many entities, and encoding a large reply, run on workers |
| Loading a row into the cache | A worker takes over a large one. Until it is done, reads go to the store |
| Planning a commit | It gives way regularly, and ends there if its caller has left or its time is up. Workers check a long list of edits, and split a large commit |
| Checking a commit | [Ahead of the step that admits it](../../docs/design/transactions.md#large-read-sets) |
| Applying the log | It gives way between entries. One entry is applied in one step, however large |

| Gate | Places | Subject |
| --- | --- | --- |
| Small merges, picks and reverts | 1 | The source and the target |
| Large merges and resets | 1 | The target |
| Rebases. They queue before they freeze their branch, and their own merges pass no gate | 4 | The branch |
| Pages of `diff`, `digest`, `check`, `history` and tables; cutting, applying and publishing chunks | 4 | The kind of call, and what it reads or writes |
| Pages of logs and watches | 16 | The branch |
| Calls that carry chunks | 16 | The partner or repository, and for sending also the branch |
| Staging of large deletes | 2 | The branch |
| `activity`, `cancel` and `usage` | 4 | The user |

## Leases

| | |
| --- | --- |
| What a lease covers | The parts that were read, so a read of props does not hold up new links. Incoming links are never leased. |
| A lease's length | 100 ms. It is longer for a retry, and for a kind of transaction that usually takes long. |
| The queue's order | Commits, sharers, readers that hold a lease elsewhere, and then the others. Within each the oldest goes first, and a retry counts as older. |
| A deadlock | Is suspected when a request that holds locks waits much longer than usual. The younger side gives way, as in wound-wait: its lease is revoked, or its prepare aborts and is sent again. |
| What edits read at the commit | In a transaction without strong reads, the first two tries take a lease only if it is free. The second try of a `put` depends on no prop, so it needs none. |
| A read of several entities | If one is taken, the younger transaction gives back its leases before it queues, unless it has read under one or queued for it. |
| The longest wait | Half of what is left of a read's timeout, after which it fails with `Unavailable`. A gateway must keep asking, so a dead one loses its place. A commit waits 2 s for each attempt. |

Transactions that read and then write one entity thus run one at a time. The next gets its lease as soon as the commit before it is prepared, and reads that commit's writes once they are decided (`DecidedWrites`).
So each takes two round trips if its gateway leads all that it touches, and otherwise four, or five if weak writes come in between.

## The heap

| What | May take |
| --- | --- |
| Filters of the entities in inherited layers (`LayerFilters`) | A 24th of the inherited cache's size |
| Lists of the entities of rare types (`TypeLists`) | A 32nd of the heap |
| Lists of a layer's changes (`ChangeIndex`), and of the values of [indexed props](../../docs/reference/cypher.md#indexes) (`IndexService`) | An eighth of the heap each, from the budget, until a request is refused for memory |

The budget rests on estimates, so `HeapGuard` also measures the heap. If over 85% of it is in use after one of the JVM's collections, the guard forces a full one.
If over 80% is live, the node drops what only saves time, logs a warning, and stops its largest requests and open transactions with `Unavailable`, which clients repeat.

Here a request's size is all that it has ever drawn or read, and a MiB for each millisecond's worth of a query's work. That is seldom what it holds, but it stays above that when an estimate is wrong.
The guard first stops those over an eighth of the heap. While the heap stays full it lowers that bound, down to 256 KiB. Large requests that begin meanwhile are `Unavailable`.

The reply to a request that was stopped waits for the guard's next measurement, about a quarter of a second. If it alone was stopped, and that freed an eighth of the heap which no account had, it has filled the heap. Unless it is a commit, it then gets `InvalidArgument`, which no client repeats.
A culprit that was stopped together with others is repeated like them, until it is stopped alone or its timeout ends.
