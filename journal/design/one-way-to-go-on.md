# One way for a group to go on after it may have lost entries

## The problem

`revive` had grown eight steps for a shard and five for the catalog, each from a bug. `retire --lost` gives up commits too, and had one of them. Testers found nine bugs in the difference, and [two more](../bugs/recovery/replicas-erased-on-an-old-catalogs-word.md) that erased all of `main`. Three background checks had partial copies of their own.

## What was chosen

Both commands run the same planner and write the same record. A plan gives each shard one of three fates.

| Fate | When | What happens |
| --- | --- | --- |
| Whole | A majority has current folders | Its row follows its replicas |
| At risk | It has a majority only with a folder that may be old | Its loss is recorded, and Raft goes on |
| Refounded | It has no majority, or its lost split is taken back | The same, and it starts from one replica |

`retire --lost` refounds no shard whose majority was named. So the named nodes can commit nowhere by themselves, and the command need not wait for their leases.

## Options

| Option | Why not |
| --- | --- |
| Refound every shard that is at risk | It is the least code. But nearly all such shards have only met a boot. Each would go from two replicas to one, be copied twice, and leave a copy set aside |
| Let a catalog at risk go on by Raft if no copy is newer, and amend it afterwards | Between the two steps it deals out used ids, and a command that dies there leaves no trace. The catalog is small, so it is always refounded |
| Shut the named nodes out, as a revival of a lost catalog does | A minority has no history of its own. It may hold the only replicas of other shards, so it may return with them |
| Take back every rebase above the kept stamp | After a plain boot that moves acknowledged commits to another name. The end of the log decides instead |
| Ask the operator to correct forgotten moves | Nothing is given up, so there is nothing to decide |

## Why the wait after a boot stays

Take a node A that never stops, B that comes back with a new disk, and C that has booted. A's log has every commit unless B and C went on without it. In one run, both stopped when A last heard them. In another, A was cut off at that moment, B and C elected a leader and committed, and then B was wiped and C rolled back to that moment. All three disks and all messages to A are the same. Only the second run has a commit to report, so no rule ends the wait in the first and is right in the second. A's clock does not help, since an election takes less time than a boot. Nor does a generation counter or a note on another volume, since a machine's snapshot takes all its volumes, and a cold start from one is a boot.

One case can be proved, and is not built. If B's empty process has held its address without a break since before A last confirmed its lead with C, then B's old member has voted for nobody since, and A has everything. That covers a boot during a refill, but not two faults at once. A would have to vouch for it in its answer to C, which changes the vouching rules, and their search would have to be run again.

## How it was checked

`RollbackModelTest` makes forks, rebases, tags, splits, moves, revocations and commits, loses or rolls back two machines, boots others, and does what `status` asks. At first it chose its victims evenly, and passed its 8 seeds on the old code too. It now mostly hits one group. It has no loads, and never hits all disks of a group.
