# One name for a snapshot on every cluster

## The problem

A merge knew its ancestors by layer ids, which mean nothing on another cluster, and its markers did not travel. Two
reproductions gave silently wrong results. A partner's fork that was synced back was merged from the empty graph, which brought
a removed prop back. After a restore, a merge started from the fork point and dropped a value that had been put back.

## Options

Only the last was built; the others were ruled out on paper.

| Design | Why not |
| --- | --- |
| Find equal snapshots by digest | It costs a scan, and a value that is put back gives an equal graph with another history. |
| Hang a returning fork on the home branch's own layer | It saves the first transfer, but fails once that stamp is pruned, and says nothing of merges. |
| List a run's merged ancestors in the run | Every chunk repeats the run, and `main` has thousands. |
| Name a snapshot by cluster, branch id and stamp, and let markers travel as records | Chosen. Sync already keeps stamps, and markers then cost only their changes. |

The search for bases is the same as before, over global names. A base is then looked up in any layer that has it.

## Choices

- **A restored branch is a new branch that descends from the old.** The original may have gone on and synced, so with one name two
  different commits would pass for each other. The price is that the first sync after a restore sends the whole state. Going on from
  a stamp that both sides still have was not built.
- **A copy's parent is not its ancestry.** A late fork is sent as a difference from the nearest stamp, which may be a later one.
  Such runs list their ancestors. The others do not, since a chain of forks would then cost the square of its depth.
- **Bases stay at home instead of travelling.** Sending them would give a partner branches that nobody asked to send, and could
  resend all of `main`. The partner's holdings name what it has forked or merged, and the source keeps those pins.
- **Old markers stay as they are.** Their keys are shorter than the new ones, so one range read finds them all. They get their
  global name when they are read or sent.
- **Format 1 is marked as not knowing its merges.** A merge is refused only if both sides have a stretch of their own from that time.

## Wrong guesses

The model of Git's commit graph was run over two clusters, and through backups and restores. It found these.

| Guess | What happened |
| --- | --- |
| A copy hides commits that cancel out, so every merge of a mirror should be recorded | The empty merges became second bases, with false conflicts on 2 of 30 seeds. Now a merge is recorded if the copy shows a commit. |
| A copy need not show commits that leave no change | They are bases too: see below. |
| Any copy of a base will do | Only one that also has the earlier stamp can show that two stamps are one snapshot: a false conflict on 1 of 30 seeds. All are asked now. Where none has it, the conflict remains: the strict model disagreed on 2 of 250 seeds. |
| A branch's bases are those in the last backup that names it | A branch deleted since passes its later bases on to those it was merged into: refusals on 2 of 20 seeds. All manifests count now. |

## Commits that leave no change

On a few seeds of the campaign, a merge after a restore lacked a conflict that the judge expected. In the two histories that were
traced, both sides held a commit that wrote only the values already there. The original counted it as a second base, and reported
`(bases differ)`. A chunk held only differences, so the restored cluster saw no commit, took one base and merged cleanly. That is what
Git's recursive merge gives, but it is not the original's answer, so the judge was right.

| Design | Why not |
| --- | --- |
| Count only commits that change something | One that is undone later must count, since another branch may have taken it, and a copy cannot show it. The judge would change too. |
| Send the unchanged records | A job that rewrites equal values would send them all. |
| Ask for each stop's commits when planning | It reads every idle layer twice. |
| A chunk lists the stops at which it saw versions and has no record | Chosen. The cutter reads those versions anyway. The copy stores one record for such a stop, beside the markers, so it also passes it on. |

The first key for that record was a prefix of the markers' keys, and merges in pages of two records never got past it. Keys must not begin one another.

## What is left

A copy has one stamp for all changes between two stops. A link that a user removed from an entity that was collected in the same
stretch therefore counts as collected, and a merge leaves it in the target. [Remains](remains.md) have since ended that, as `CollectedLinksTest` shows.
