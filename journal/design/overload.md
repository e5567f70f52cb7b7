# Keeping overload from spreading

## The problem

On 600 nodes the night collapsed and stayed collapsed for as long as the load lasted. The suspected loop was: a leader falls behind, its clients
turn to other nodes, those have cold caches and must relay, so each retry costs more than the first try.

I confirmed it on c971a13 with 60 nodes on 12 machines, by offering 70,000 commits a second to warm nodes whose five leaders were 65 to 82% busy at 20,520.

| Seconds in | Commits a second | Edit p99 | Refused in 5 s |
| --- | --- | --- | --- |
| 0 | 20,952 | 10.7 s | 184,573 |
| 5 | 16,790 | 7.4 s | 623,233 |
| 25 | 32,335 | 11.3 s | 278,682 |
| 55 | 71,710 | 0.13 s | 0 |

After 25 s every one of the 60 nodes used at least 32% of a core, up from 10%, and a commit made 2.1 remote reads. The cluster got out by itself after 28 splits and
26 copies, because it had 96 cores to spread over. One with less room does not.

A second finding was an accident. The ordinary run died of 20,000 open files in the generator: every client had connected to every node, for the 2% of its work that is on `main`.
Those connections carried one transaction in 20 s each, and their pings and cold code cost the nodes about 50 µs for each of the night's commits.

## The rule

Work is refused where it costs least, and the queue stands where nothing has been spent on it.

- **In the node** (`StartQueue`), a lane begins 64 new transactions and then lets every other task run. Heartbeats, pings, replies and transactions under way therefore
  never wait behind new work. The client no longer sees a late node, so it no longer scatters. Sessions take turns, and a request that has waited for half its time is refused,
  which is a certain answer and needs no resolving.
- **In the client**, new transactions are refused on the spot while the node reports a queue that has stood for a second. Refusals by the node are retried at most once for ten answers.
- **When a node is really lost**, its clients go to the nodes that hold the same shards, not to any node.
- **A connection is opened for at least eight transactions a second.** Lighter work on `main` goes through the connection that the client has to its fork's leader.

## Options that I thought through and did not build

| Option | Why not |
| --- | --- |
| Refuse in the node by queueing delay, as CoDel does | A program that hands over 50,000 commits at once succeeds today, by flow control, and would be refused. Each refusal also costs the node a parse and a reply, which I estimate at a fifth of serving it |
| A window of calls in the client | Calls that are stuck on one leaderless shard would fill it, and hold up the session's other branches |
| A budget for all retries | A partition needs every call in flight retried once. Only refusals for overload add to the load that caused them |

## Connections between nodes

| Fault | Cause | Now |
| --- | --- | --- |
| Healthy peers closed each other's connections | An accepted connection closed any that was over 2 s old, and slow handshakes make crossed dials look so | The older one stays open, and its end is not reported as a loss |
| A busy node was taken for cut off | The first lane accepted connections, and the kernel's queue filled behind it | A thread of its own accepts and shakes hands |
| A peer was never dialled again after descriptors ran out | Netty reports that failure on another thread, which changed a lane's map | It is handed to the lane |

I first also raised the dialler's handshake timeout to 60 s, so that a frozen node's queue would fill later. I took that back: a partition in the middle of a handshake would then outlast its heal by up to a minute.

## Placement

With 64 forks to a lane the steward never came to rest on slow machines. In one run it handed over, split or copied about 40 times in three minutes. It passed whole shards to a follower, which
was as slow as the leader and colder, so that one was overloaded in turn. Now a lane starts with 40 forks, a shard that fills a lane is split before anything else is tried, a new leader has 30 s to warm up,
and nothing is moved for evenness meanwhile. The same run then had seven changes. The edit p99 fell from 113 to 71 ms, and the cost rose from 770 to 789 µs, which is within the noise.

## What it gained

Cold nodes, 61,560 commits a second at once for two minutes, on machines that are about twice as slow as those above: 15,000 a second committed in the first 5 s, 39,000 in the next, and about 60,000 from the 20th second on.
The p99 stayed between 0.4 and 2 s, and 7 s for strong transactions. The steward still made 40 splits and 137 copies, and that is how the rate was reached. I did not time the recovery after the load, nor tell lost leaders from handovers.

On 600 nodes three more loops showed, which [roofline.md](../measurements/roofline.md#600-nodes) describes. A client now tries at most five stand-ins that are within reach, and learns a branch's replicas with the branch. A hedge, and the mark of a slow node, need a
multiple of the usual time. The participants of a wide commit wait at random before they ask again. `SaturationTest` has the overloaded leader in the simulation, with a cost for each message; it has been run on 6 nodes only.
