# Running on separate machines

> These runs are of release 0.1.0. It spread forks evenly, where they are now [packed](../design/packing.md), and it used SOFAJRaft, which [a consensus of our own](../design/consensus.md) has replaced.

The simulation had shown 1,000 idle nodes. The question was what real machines, real latency and the
whole offered load would break. The figures are in [past-scale.md](past-scale.md). There
were three rounds: up to 1,000 nodes before 59d8d78, 15 to 300 nodes with the night's own skew, and a hunt for
the overload that the second round left behind.

## First round: up to 1,000 nodes

### Faults first

Two runs on six machines, `torture` beside the night mix, lost nothing and gave no wrong answer. The
first still failed: two of the auditor's reads "stalled" for 6 and 10 s while a majority was down. The
auditor had the default timeout of 10 s and was judged against the 3 s of the other clients. It now has
3 s too. The second run, with other faults, passed. So did the first one's faults when I repeated them
after all the changes below. That repeat committed under half as many transactions as the first; it had
other machines and a later build, and I did not find out which was the cause.

### A branch on several shards had one gateway for each client

A node recommended a better node only for a branch on one shard. All of a generator's work on `main`,
and on any hot fork that had been split, went through its home node. I found this by reading, and did
not measure the old way. A busy Java client now asks for the leaders of the branch's hash ranges, and
sends each transaction to the leader of its first entity. That spreads the work, and saves a hop.

### The recovery of wide commits fed on itself

The first run on 200 nodes never finished loading. Each of 192 commits in flight had a prepare on
nearly all 200 shards. A participant that hears no decision for a second asks all the others, so once
commits ran late, each cost 40,000 logged refusals, which made the rest late too. One node held 113,000
refusals and 150,000 fibers, lag passed 19 s and grew, and leaders were lost.

Participants now wait longer the wider the commit is, they take turns by rank, and a lane has at most
about 256 such calls under way. Commits on fewer than eight shards are treated as before. In the same
step the loader went from 1 MiB to 8 MiB a commit on wide branches, since 1 MiB had put 1.5 records on
each shard. Loading then took 67 s. Both changed at once, so I cannot say that either is enough alone.

`WideCommitTest` stages the storm: 64 nodes, 20 commits on 64 shards, a gateway that dies before it
announces them, and 300 ms of lag. Each participant was asked about each commit 62 times before the
change, and about 10 times after; the test allows 16. A first staging on 8 nodes passed without the fix
(6 against 2.4), because a lane recovers a commit once for all of its shards.

`main` now starts on at most 256 shards, because a fork calls every one of them.

### The balancer moved the wrong thing

A hot fork makes its node heavy, and the balancer answered by copying away the replicas of `main` on
that node: 146 copies in the first 20 s of the mix on 200 nodes. A large shard now moves only for much
load, or if that evens the disks. It made no difference to latency that I could see (weak p99 52 ms
before, 66 ms after); disk writes fell from 22 to 14 KB a commit. I kept it because those shards are
four times as large on 1,000 nodes. Empty shards were shuffled too freely, 1,341 copies while
the large basin was loading; since 6e0271f idle shards move only to even their numbers.

### Strong transactions on the hottest entities

With the skew of `night.json` the strong p99 was 46 ms on 50 nodes and 10 s on 200. Transactions that
read a busy entity take turns at it. A turn lasts two or three round trips, a transaction that waited at
one shard wasted its turn at another, and past some rate the queue only grew.

My guess was that what one shard had answered went stale while the read queued at another. Moving the
snapshot forward after the wait gave 10.2 s against 11.7 s, which is nothing, and I dropped it. The
simulation showed the same cliff with 6 shards, 40 transactions and 600 weak edits a second over 300
skewed entities:

| Added delay of each message | Variant | p90, two seeds |
| --- | --- | --- |
| Up to 3 ms | As it is | 54, 53 ms |
| Up to 8 ms | As it is | 1.4, 6.3 s |
| Up to 8 ms | Fresh snapshot after a turn | 2.1, 8.7 s |
| Up to 8 ms | First turn of 60 ms, not 15 | 6.9, 7.3 s |
| Up to 8 ms | 40 ms, not 10, before an older waiter ends a turn | 7.2, 1.8 s |
| Up to 8 ms | No barrier on later retries | 8.9, 9.1 s |

No mix of these helped either, and my next guess, turns that readers share, was not the cure. Queuing with empty
hands was ([contention.md](../design/contention.md)): the strong p99 on 200 nodes fell to 30 ms.

### 1,000 nodes

**What broke first was a cold start of the load.** The hottest of 3,000 branches gets a twentieth of
all work, 20,000 operations a second, on a node with one data lane. Offered that at once, the node
stopped answering the steward, and the steward split only shards whose replicas all answered. Some shards
stayed that way until the load ended. Only 160,000 of 205,000 commits a second got through, and the
median edit took over 100 ms, although the typical node used half a core. I do not know why the median
suffered so.

I changed the generator, not the cluster: `ramp_seconds` raises the load evenly, the hot branches split
on the way up, and the full rate then held. The proper fix came with 6e0271f: a node reports however far
behind its lanes are, and a hot shard needs only a majority to be split. The run on 300 nodes needed no ramp.

**The skew of `night.json` cannot last at this rate.** The mix adds links to the entities that it reads,
and a read returns all of them. By arithmetic, the hottest entity of the hottest branch would gain 90
links a second and be read 490 times a second: 26 million links a second from one lane after ten
minutes. So the long run has `entity_zipf` 0.8, and the real skew got 40 s. The same growth makes
`main-only.json` a test of one entity: its rate search ended near 1,000 commits a second on both 6 and 24
nodes, and I stopped it and compared fixed numbers of clients.

**The sync was not run.** The partner could not hold `main`, so eight forks of the empty `main` were to
get 750,000 records each from `import`. On 200 nodes one such import had taken 18 s. Here they wrote
nothing for about four minutes, and by then the machine time was spent. The import's
look at whether its branch was empty walked past all 40 million newer entities of the parent, and it no longer
looks ([import.md](../design/import.md)).

**Two things that I could not explain.** Just after the heal, all five nodes of one host that had not
been cut off did not answer for some seconds. And the last pass of the run ended about two minutes after
the load did; it may have been waiting for those imports.

### Cold nodes

Going from 3 to 12 to 6 nodes lost nothing, but p99 rose from about 16 ms to 0.9 s and then to 7.6 s.
The handovers took under 0.3 s. The worst spell began when one node that had never led took two busy
shards at once, on two cores that its JIT compiler also needed. A node now warms itself up first
([cold-nodes.md](../design/cold-nodes.md)).

## Second round: 15 to 300 nodes, with the real skew

The logs of these runs are lost, so this rests on [the figures](past-scale.md) and on the commits.

A thousand nodes had cost 740 core-hours, so this round kept the load for each node and stopped at 300. That tests
the hottest branch at about a third of its full rate, and is the main thing that the round does not show.

| Seen | Changed | Then |
| --- | --- | --- |
| After a heal the steward took the hosts that had been cut off for light ones, and handed them shards while they worked off their backlog | No work for a node within 15 s of a missed survey (2cde46b) | Not timed alone |
| On 200 nodes, a strong p99 of 10 s for 75 s after the partition. Turns of 30 ms ran out before their commits arrived | Turns of 100 ms (de1bc93) | A backlog drained a quarter faster in the simulation |
| Every call of a sync went to one node, and one node led all of a mirror's shards | Both are spread (d9fe7d7) | 6 million records in 108 s, through 20 power cuts of the partner |
| On 300 nodes, the replicas of one shard kept a lane at 100% from the partition to the end | A request whose caller has given up is dropped (ae86247) | A guess, made when the machines were gone |

Commits per core-second did not fall with size: 354 on 15 nodes, and 478 on 300. `main-only.json` gained 3.3 times
from 6 to 24 nodes without skew and 1.1 times with it, because its clients all end up in the queue of one entity.

## Third round: the overload that outlasted the partition

The hottest of 900 branches had taken about 6% of the load, so one fork at 2,800 commits a second stands in for it:
twelve nodes with one data lane each, on six machines of 3 cores. After some minutes, two machines with the majority
of the hottest entity's shard were cut off for 30 s. That costs 3 core-hours a run, where 300 nodes cost 100 or more.
A profiler attached itself to any lane above 75%. Three things turned out to be mixed.

### Scans of a long entity

On one machine, with two of three replicas paused, the third spent 80% of its lane scanning the hot entity's links
in the store. It recovered afterwards. On separate machines the leader did the same: it rewinds a late read from its
rows only if at most 16 records are newer, so a busy entity's reads became scans by being late, and stayed late.

| Option | Verdict |
| --- | --- |
| A follower refuses long reads | Weak reads must go on without a majority, which is when they reach it |
| Followers keep all rows, as leaders do | Memory and a copy for each write, for reads that seldom come |
| **A follower keeps rows for entities that it found long** (fa80e3e) | Costs nothing until then |
| **The bound on rewinding grows with the page** | First a tenth of it, taking a look-up for ten steps. A profile then had 60% in look-ups, so it is a 32nd; that was not timed alone |

### Overdue prepares

I took the scans for the whole cause, having read only the first run's profiles. Then a build without any fault
collapsed just after two splits and two moves, and its profile was different: 80 to 90% in `ShardLeader.refuse`. Each
shard of the branch held 10,000 to 15,000 undecided prepares, the oldest for 150 s. The later profiles of 95233ca
showed the same, also after the load had ended, as on 300 nodes. So that run's cause was probably this one.

A new link is a commit on two shards, and such commits do not conflict, so nothing limits how many can be left
prepared. From there:

- Each refusal walked all of them, as did each read and each look for the leader.
- All were recovered at once. The first round had bounded that for wide commits only. No recovery ended within its
  2 s, so all began again.
- A pending split waited 2 s for them, again and again, and held up every commit meanwhile. Those left more.

Prepares are now indexed, a lane recovers 256 at a time, and a split gives up at once if one is overdue (7a6c9c2).
Dropping requests whose caller has left (ae86247), the second round's guess, was in the build that collapsed. I did
not find out why that collapse began while its lanes were still under 30%.

### Bytes

My first runs had one generator and added links twice as fast, to save time. All builds fell over without a fault,
some with lanes at 30%. The hot entity's machine was sending 65 to 105 MB a second, and a generator received at
most about 130: 200 reads a second of 7,000 to 10,000 links. Those runs said little, and cost 21 core-hours.

### Before and after

Three generators and the night's own mix. One run each, on other machines; the first three ran side by side.

| Build | Before the partition | After the heal |
| --- | --- | --- |
| 95233ca | Full rate | Lanes at 70 to 96%, and shards over 5 s behind. Still so 35 s after the load, when I stopped waiting for the result |
| ced76bd, with the dropped requests | The collapse above | The same, and no result either |
| That with the followers' rows | Weak p99 26 ms | About 170 refusals in the first 25 s, and none after. Weak p99 83 ms and strong 412 from 40 s on |
| And with the fix for prepares | Weak p99 37 ms, with spells of seconds | 780 refusals a second and a p99 of 8 s to the end, but lag under 0.1 s, and healthy when the load ended |

The last row is a miss. It still had the bound of a tenth, and lacked the faster copying of pages (074c1c5).
Its hot machine was at its limit before the fault, and afterwards one lane's time went to
rewinding reads that were seconds late. Remembering which records of a row are new would spare most of those
look-ups, and leaving the source's id out of each link would save bytes. Neither is built.

On 180 nodes (d895508) I cut off the majority of three shards of the hottest branch. No operation was refused after
the heal, the p99 was within 50 ms again 12 s later, and no lane passed 48%. One machine sent up to 132 MB
a second. No earlier build ran on those machines, and the partition came sooner and took fewer shards than on 300.

The busiest node used 2.3 times the median's processor. It was the catalog's preferred leader, with its lanes at 11%;
the balancer weighs only shards. The next two were at 2.1, so I left it.

## Fourth round: `main` on 6 and 24 nodes again

Reads of long entities had become cheap ([long-entities.md](../design/long-entities.md)) and turns shorter ([contention.md](../design/contention.md)).
On one machine the file's result rose several times. I expected the ratio to stay near 1 on machines of two cores, with both
clusters bound by the turns, and hoped for 3 on machines of one core, bound by their processors.

| Machines | Run | 6 nodes | 24 nodes | Ratio |
| --- | --- | --- | --- | --- |
| 1 core, 85ce5b0 | 512 waiting clients | 2,680 | 2,562 | 1.0 |
| | Offered rates with a strong median near 30 ms (p99 133 and 307) | 917 | 2,524 | 2.8 |
| 1 core, f488af7, without the optimizing compiler | The file | None, down to 98 | 225 | |
| 2 cores, 4b58177 | The file, on new clusters | 679 | 2,233 | 3.3 |
| | The file again, on the same clusters | 1,246 | 2,434 | 2.0 |

Both guesses were wrong. One core cannot hold a p99 of 50 ms at any rate worth the name: the optimizing compiler still took a third
of the slower machines after four minutes, and a machine that runs flat out loses 15% to its host, in stalls. Without that compiler,
a strong transaction still took 26 ms in the median at 225 commits a second.

The 3.3 meets the aim to the letter, and I do not count it. The six nodes were still compiling during their search, and warm they did
nearly twice as much. The 24 were then 60% idle. Their strong p99 rose slowly with the rate (44 ms at 2,434, and in trials 64 at 3,220 and
79 at 5,031), which is the queue at one entity on top of a median of 20 ms. The six were 40 to 50% idle at their limit.

The cluster was also grown and shrunk again (f9266ae), on machines 3 ms apart, and did worse than before. The spikes while growing
came in the 15 s in which four new nodes first led. I spoiled three further periods myself, by starting six `retire` commands at once
on the generator's two cores; the copies began only 10 s later.

## Cost

| Round | Core-hours |
| --- | --- |
| First | 912, of which 740 for the 1,000 nodes: 1,784 cores for about 25 minutes |
| Second | 352 |
| Third | 87, of which 52 for the 180 nodes |
| Fourth | 32 |
| All, without about 11 for the checks of the promises | 1,383 |
