# Merges of healthy branches waited for an unrelated shard without a majority

Released in 0.6.0. Found by an outside reproduction, in which one of six merges of healthy forks had no answer while two of five nodes were down.

## Cause

There were two, and neither was the suspect. A bisection had named the commit of the merge rules, and their read of a record of `root`. But branches' ids are random, so a run failed only by chance, and the first cause came one commit earlier.

1. A merge names the authors that it brings, and reads them from the logs of the branches. What was committed before a split is in the journal of the parent shard, and only its leader answered.
   So a fork whose shard had been split off from the lost one could not be merged, though none of its records lay there. Nor could a branch that had merged a fork on the lost shard.
   `log` and picks failed in the same way, in earlier releases too.
2. A large merge spools its outcome in a hidden layer, on the emptiest of some shards. If that was the lost one, it waited for 120 s and drew again. The test of the first cause showed this, on the seeds that make every merge large. A sync chose its layers in the same way.

## Fix

| Change | What it gains by itself |
| --- | --- |
| Any replica answers for the log if it has all commits up to the stamp, or holds none of the layer any more | One surviving replica is enough for merges, logs and picks. No message has changed: an older node refuses unless it leads, and the next is asked |
| A merge that cannot read a log for 10 s goes on, with `merged_authors_partial` | It ends even if no replica is left |
| Spools and new mirrors avoid shards whose majority the node cannot reach | A large merge no longer waits. If the node has never tried to connect to the dead ones, it can still lose one draw |

At first new forks were left out, and a second reader showed that they still landed on the lost shard, on 12 seeds of 12. Such a fork takes no commit until the shard is back.
Now one rule serves forks, spools, mirrors and restored branches: a shard is avoided if its majority is out of the node's reach or absent by the catalog. So a node that has never dialled the dead ones knows after a minute.
It is still chosen if no other shard has room.

## Test

`LostNeighbourTest`. Its four tests of logs failed on both their seeds before. The spool then still failed them on some seeds, and has a test of its own since. Forks have `newForksArePlacedElsewhere`.

## The rules did not slow large merges either

Another reproduction, which merges a small fix into 128 forks with 150 MB of props in ten entities, had timed out at 120 s. With 32 forks, in turn on four shared cores, the node took 54, 60 and 61 s of processor time under 0.6.0, and 64 and 76 s in the first two runs of dd365ff4.
So 128 are beyond that limit on a busy machine with either build. A profile has reads of the store's blocks and the collection of a nearly full heap at the top, and not the rules.
