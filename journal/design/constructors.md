# What a class is given, and one mechanism for each job

## The problem

`Gateway` had ten parts, and 89 files took the whole of it. No signature said whether a class only read the catalog or could commit. A replica's parts likewise reached each other through ten public fields of `Replica`.

## What was done

A throwaway program on the compiler's tree API worked out which parts each parameter and field of that type led to, through all calls, and put those in its place.
A class that has an `Rpc`, a `Router` or a `ViewReader` takes its lane from there.

That suited most classes, which need two to five parts. It was bad for those that build others: `Sweep` got thirteen parameters, and `MergeApi` passed on four parts that it never used.
So those now get what they would have built, or a factory for it: `MergeFactory`, `BranchLog.Factory`, `PassRun.Factory`, `BranchAccess`. Some lists are still long, as that of `LargeMerge`. They show how much those classes do.

`Replica`'s fields are private, and it hands its parts the lane, the locks and its `ReplicaRecords`. Four of them no longer know it at all. The others still ask it for its range and its role, which change while they wait.

`Hosting` became four classes: what the catalog assigns, what is open, removal, and the rounds.

The traces of 20 seeds of the campaign were equal before and after all this. A trace hashes the time of every event and the bytes of every frame.

## Which mechanisms are single

| Job | State |
| --- | --- |
| Flow control | One `Limit` resizes the windows of lanes, shards and entities, and the last two share one `Window` |
| Sweeping | One `Sweep`. A component too large for memory takes the same steps in `LargeSurvey` and `LargeSweep`, which are still code of their own |
| Large commits | Deletes, sweeps and merges all use `StagedCommit`. A merge is decided in the catalog, so if a shard has lost its stage by then, it must still be completed: only then is its spool copied in pieces |
| Placement | One loop, one `Plan` and one set of `Remedies`, but several planners and [not one score](containment.md) |
| Caches | One allocator, `ByteCache`, but not one kind of entry |

One entry for all caches, a row with the stamps between which it holds, was not built. A row is the present, and every write edits it. An inherited page is a span of the past, which no write touches,
and a gateway cannot hear of writes at all. They would share a header, and none of the code that keeps them right. `AnswerCache` and `InheritedCache` do hold the same thing in two layouts, and could be joined.
