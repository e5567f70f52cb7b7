# A merge of any size is one commit

## The problem

A merge was one strong transaction, held in one node's memory, and was refused past 1,000,000 changes or
256 MiB. One of 900,000 links took 143 s on busy cores.

A merge of very large props once reported that it had changed nothing. Any call is sent again when its
node seems lost, and the second execution found nothing left to merge.

## Options

Only the last was built; the others were ruled out on paper.

| Design | Why not |
| --- | --- |
| Make the result a fork, and give it the target's name | Clients know a branch by its id, every merge would deepen `main`, and mirrors would start over. |
| Write at a stamp in the future, while readers stay below it | Strong snapshots leap to any newer version that they meet, and the time needed would have to be guessed. |
| Hold the target, write pieces while deciding, and erase them on failure | Writers wait for the comparing too, which is four fifths of the time, also when it ends in conflicts. Erasing is a second path that has to be exact. |
| Decide into a hidden layer, then hold the target and copy | Every record is written twice. |

Writing twice buys a decision that comes before the first piece. Recovery only ever rolls forward, and any
node can do it.

## How it stays exact

- **The stamp lies above every promise.** The shards first stop serving newer stamps, and only then does a
  barrier choose one. A leader that is deposed meanwhile has promised no more than its ceiling.
- **A hold counts as a prepare.** It lowers the shard's safe stamp, which pruning and the change index
  already respect. Pieces are journalled, so diff, sync and pruning find them.
- **Weak reads are told where to read.** The branch's row names the stamp before the merge. Nothing else
  commits meanwhile, so they miss nothing that was acknowledged.
- **The hidden layer also lists what was left alone.** A newer commit spoils the result only if it touches a
  listed record, or if one of the two is the entity's header. Edits to other props, and new links to a hub,
  do not.
- **Pages are independent.** The old code decided deletions by looking at all changes at once. Now an entity's
  fate is a function of the three snapshots, and its conflict is reported at its body or at its first new link.

Small merges share the deciding and keep their transaction. Holding `main` would stop all its shards for each
of them, and make a merge of one prop depend on every shard.

A request has an id, and its result is stored in the target by the merge's own commit. A receipt in the catalog
could be lost between the commit and its writing.

## Merges that cross

Two merges in opposite directions could each take their snapshot before the other's commit. Each branch then held
a snapshot of the other, neither of which held both sides' changes, and the next merge took the newer as its base.
This was first taken for a source of false conflicts, and documented. A test that put values back afterwards failed on
24 of 24 seeds, in about half of them silently: a value that is put back equals the wrong base, so the change was dropped, or undone.

| Design | Verdict |
| --- | --- |
| Merge the two bases into a virtual one, as Git does | It needs their own base, which has been released, and is virtual itself if merges cross every night. |
| Call it a conflict wherever the bases differ | Loses nothing, but keeps the false conflicts. |
| Take turns | Chosen. A merge already records its pin, and that it is undecided, in the catalog. It now pins only if every pin of the opposite direction was decided before its own snapshot. |

The cost is one more read of the catalog, and a wait of up to some minutes behind an opposite merge whose node has died.

Two forks that had both merged their parent started from their fork point, with the same two symptoms. Both hold the
older of those merges, and it is pinned, so that is now their base.

## What is left

A merge through a third branch does not move the base. Copying the source's markers along would say so, but each needs a
pin of its own: a merge of `main` into one scenario would pin every scenario that `main` had taken. And paths of three
branches can give two bases without any race, so the full answer is a virtual base after all. For the same want of a pin,
a fork loses the base that it inherited, once its parent has merged that source again and retention has passed.

Commits on the target wait while the records are copied, about 5 s for 3 million changes. Blind writes could pass,
but their checks need the merge's headers. Comparing is driven by one lane.
