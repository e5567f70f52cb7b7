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

## Bases through other branches

A merge recorded only the stamps of its source's layers. After `a` went into `b`, and `b` into `main`, `main` did not know
that it held `a`, so a value that `a` put back equalled the fork point and was dropped. A base whose pin had been replaced
was skipped for an older one, with the same effect. One shape, two forks that had both merged their parent, had been
patched by itself. A test of random histories against a model of Git's commit graph failed on 40 of 40 seeds.

A branch's commits form a line, so a snapshot's ancestors are one stamp for each branch. A merge now copies the markers that the source
has gained since the target last took it. The lower of the two sides' stamps for each branch are the candidates, and the bases
are those that no other candidate holds. Merging 4,000 scenarios into `main` in the simulation took 1.0 s for the first 500 and 0.5 s for the last.

| Question | Options | Choice |
| --- | --- | --- |
| Where the ancestry is | A log of merges, walked as Git does, grows for ever and is walked through all of `main`'s. Copied markers cost one record for each merge that is taken along. | Markers. Their format stays. |
| Several bases | A virtual base needs the bases' own bases, recursively, and those are released. A value that equals no other, wherever the bases differ, needs only the bases. | The latter. It has some conflicts that Git has not. It costs the square of the number of bases, hence the limit of 32. |
| What is pinned | A pin for each copied marker makes 3,000 scenarios that merge `main` pin 4.5 million snapshots. | One pin for each merge, and one for each fork point that it brings. The janitor works out from the catalog whom a replaced pin still serves. |
| A lost base | An older base is silently wrong. Calling every difference a conflict lets `--prefer source` undo all of the target's work. | Refuse, with a way out that has to be asked for. |

Wrong guesses:

- *A merge that changes nothing need not be recorded.* If a value is set and put back, and a third branch took it in
  between, it must be. A merge is now recorded whenever the source has any new commit.
- *Two stamps are two snapshots.* Forks made a moment apart then gave two bases, and false conflicts. A candidate with no
  commit above what another holds is dropped.
- *A deleted branch is needed if two branches took it.* Deleted branches then kept each other, on 3 of 40 seeds. Only takers
  that are in use count, and the pins of a deleted branch are handed on to those that it was merged into.

A pin is kept for pins that are kept, which never ends for two branches that take turns. The janitor stops after three hops. Stopping early can
only cause a refusal, since the markers alone say what the base is.

## What is left

Merges made by 0.1.0 copied no markers, so what they carried through a third branch stays unknown. A marker is never removed, and a
merge of `main` into a fork scans all of `main`'s on the shard.

Commits on the target wait while the records are copied, about 5 s for 3 million changes. Blind writes could pass,
but their checks need the merge's headers. Comparing is driven by one lane.
