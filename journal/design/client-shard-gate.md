# The client keeps a lost shard's calls back

## The problem

[At full size](../measurements/first-minute-at-full-size.md#the-cut) one shard of the hottest fork lost its majority, and its generator had three quarters of all its work refused. That the shard's calls had crowded out the others was only inferred.

I reproduced it on six nodes. `main` had four shards, and a firewall cut off two replicas of the first; its third node also held the second shard. One client offered 8,000 weak edits and reads a second, each of one entity.
At 2,000 a second nothing else was refused, so the trouble needs a busy client.

The lost shard's calls wait at a node for seconds, and are then tried on others. A read that is refused as cut off asks up to eight more nodes, the first that the client knows of. So every session soon had a thousand slow calls, which `Backlog` takes for a queue.
It then held all new transactions in one line, gave a quarter of its turns to calls that would not answer, and shed whatever had waited a second. The refusal of a read also had the client shun a node that still served its other shards well.

## Options

| Option | Verdict |
| --- | --- |
| Have the node refuse sooner | It must not refuse what an election only delays, and by three seconds the sessions are full |
| A fixed window for each shard | No size suits both a slow disk and a fast one, as [before](overload.md) |
| A backlog for each shard in each session | The calls would still go round the other nodes |
| **Hold a shard's new transactions while it has 64 under way and has served none for 200 ms** | Nothing changes while it serves. The bound is the client's, whichever nodes the calls are on |

`ShardGate` lets one probe go every 20 ms, since those under way may sit on a frozen node while a new leader serves. Once one is served at its first attempt the rest follow, in each tick [256 more than were just served](../bugs/clients/gate-holds-a-sound-shard.md). They wait for half of the timeout, so a failover refuses none.
Weak reads have a gate of their own, because the shard's last replica may still serve them. A node that says that it is cut off is no longer shunned if it has just committed.

## Measured

The 25 s after the cut, one run of each client on the same cluster, the new one first. The two changes were not measured apart.

| | Before | After |
| --- | --- | --- |
| Calls for the other shards that were refused, of 150,000 | 21,049 | 0 |
| Their edits' median in the worst 5 s, ms | 1,041 | 9 |
| Their p99 in the worst 5 s, ms | 1,104 | 125 |
| Reads of the lost shard that were refused, of 25,000 | 23,712 | 4,243, all from the first 5 s |
| Commits with an unknown outcome | 1,831 | 307 |

An earlier run of the old client had 15,699 refusals. One of the new client, beside a build on the same cores, was overloaded before the cut and had 20,210.

## What stays

A transaction is filed under its first entity. One that begins on a sound shard and also needs the lost one is not held, and nor is a query. A client that does too little on a branch to learn its shards has one gate for the whole branch.

**Test.** The Java client's `LostShardTest` and `ShardGateTest`.
