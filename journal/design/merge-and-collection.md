# A merge does not take the collector for a user

> Partly replaced. A merge now tells a sweep from a deletion by its [remains](remains.md). The search for what is cut off is unchanged.

## The problem

A scenario dropped its link to a dam that `main` had adopted. A day later the collector removed the dam from the scenario, and the
next merge removed it from `main`: with no conflict, or, under `--prefer target`, everything below the first entity. In the other
direction, a link to something that the target had collected was a conflict that restored one entity of a chain.

Apart from that, two removals that were each harmless could together cut a river off `root`, without a word.

## Telling a sweep from a deletion

The choice made in this section has been replaced: see [remains.md](remains.md).

| Option | Verdict |
| --- | --- |
| By shape: a deletion counts only where the result does not reach the entity | A user's unlink and delete looks just like an unlink and a sweep. One must travel, and the other must not, since a transaction may hold the entity. |
| Mark users' deletions | Adds to the commit path, and leaves every stored deletion unmarked. |
| Read the sweep's own record | Chosen. It exists already, with the stamp of its tombstones. An absent record is the collector's if it has no tombstone with another stamp. |

The record was pruned after one retention. The first idea, to keep it as long as the header's tombstone, is not enough: an entity that came
to `main` by a merge is in a base on another branch, and nothing holds a version of it in `main`. So it also stays while a branch older than
the sweep has a merge pin, and on a fork until the fork goes. Keeping it for ever would cost `main` a record for every entity ever collected.

A merge copies the record to a target that has never heard of the entity. Otherwise that target holds a base with the entity, lacks the entity, and
deletes it from a third branch.

Leaving the source's garbage alone has a cost that was not foreseen. After `main` is merged into a fork that keeps inherited garbage, the base lacks
the garbage, and merging back would create it anew, every night. Such records count only if they were too young for the target's sweep,
or if something links to them.

## Finding what is cut off

An entity that both sides reach and the result does not lies below a removal of the source's, and below one of the target's. So either side's
removals are a complete starting set. The search goes against the links until it meets `root`, and walks down only where it does not.

Measured with one node on a machine shared with other builds, one run each:

| Graph | Removals | Merge |
| --- | --- | --- |
| 100,000 entities, 300,000 random links | 1, 100 and 5,000 on each side | 0.15 s, 0.52 s and 1.6 s |
| A chain of 50,000 | One at its end, on the source alone | 0.57 s before the look for detours, which decides it in 0.09 s |
| The same | One on each side, each with a way round | 27.8 s by walking to `root`; 0.15 s with a look for detours first |

The two starting sets take turns, with four times the reads each round, because neither is always the cheaper: the target's changes may be
millions, and the source's one removal may lie at the end of a long river. A long search leaves the transaction for a large merge, whose last
check searches again from the target's newest removals. Listing the paths that were found as dependencies would have let any edit of an entity on them
spoil the merge.

Wrong guess: *a kept entity is reached.* With that alone, the imported river of the original report merged without a conflict, and was safe from the collector,
but `root` no longer led to its mouth. Paths from `root` are now judged first, and those from kept entities only where something is cut.

## What is left

No index says how far an entity is from `root`, so real cuts on both sides of a deep graph cost a read for each level. A link that was added and collected
between two merges leaves no trace in a target that has its source; the sweep's record cannot be copied there, since on a live entity it would
hide that entity from a transaction. [Remains](remains.md) have since ended that: `CollectedLinksTest` shows such a link merging, also through a third branch.
