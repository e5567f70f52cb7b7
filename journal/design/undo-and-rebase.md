# Undo, pick and rebase are kinds of merge

**Problem.** A bad import could not be undone without a program, and merging `main` into 3,000 scenarios copied its correction 3,000 times. Merges already had conflicts, any size, and requests that act once, so all four calls are a field of the same request.

## Revert, pick and reset

- **A revert and a pick name their own base, and write no marker.** To later merges they are plain commits. Taking a marker back when a merge is reverted would let that merge be made again, but the search for bases relies on markers that only rise,
  and the earlier base may be gone. So a reverted merge counts as made, as in Git.
- **A reset copies records.** It was to be a merge with the target as its base. But a merge looks through collection, so garbage that was collected since would not come back, and the digest would differ.
  It is always a large merge, since it depends on all of its target, and only that kind can hold a whole layer.

## Rebase

- **It is a job on the old branch.** A client that forked, merged and swapped by itself could not stop commits between the last two steps. The job freezes the old layer, asks its log for late commits, and merges again if there are any. So it does not fail on a busy branch.
  Without that second merge, `RebaseTest` loses acknowledged commits in 10 of 10 seeds. Two merges [do not always equal one](../bugs/merge/rebase-merges-twice.md), so most branches are now merged anew.
- **The new fork has no name until the swap,** so no list, glob or sync meets it.
- **Tags stay on the old branch, and the new one lists who holds them.** A tag moved to the new branch would have named its parent's past. Committing each tagged state into the new branch would copy the parent's changes backwards.
  With the pins where they were, pruning needs no change, and a backup only names the holders.

## What went wrong

- **An earlier stamp read as the parent,** so a reset to it dropped the branch's work: see [the bug](../bugs/merge/stamp-before-rebase-reads-the-parent.md).
- **Weak reads saw the fork without its changes.** A lagging replica could serve a stamp between the fork and the merge, in 7 of 10 seeds of a staged test. The obvious floor, `settled_at`, would have made the branch look as if an old release had restored it. It now stores `rebased_at`.
- **Earlier tags were lost in a restore,** because the restore picks its files by the pins that it knows of.
- **A fork that was rebased after two restores could not replace its mirror.** The twins found it. The second restore forgot up to which stamp the first had got all branches, and a manifest now says so.

## What it costs

Three nodes and the client on four heavily shared cores, with 100,000 entities. The last three rows are single runs.

| Call | Time |
| --- | --- |
| Revert of one prop, 10,000 commits later | 57 ms, at worst 189 |
| Reset of a few props | 149 ms, at worst 283 |
| Rebase of one small fork | 155 ms, at worst 199 |
| `rebase` of 200 forks with 20 changes each | 9.7 s, and 8.3 s a second time. The next sync sent 4,209 records, and 4,400 |
| The same since a rebase seals the old branch, four times in a row | 9.1, 6.2, 6.2 and 5.9 s |
| Revert of the import of 100,000 entities and links | 18 s |
| Reset to before that import | 8.3 s |
