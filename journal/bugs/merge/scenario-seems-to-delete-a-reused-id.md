# A scenario seemed to have deleted an entity that it never had

**How it showed.** `wet` is forked from `main`. `main` makes a dam, collects it and is synced, and the partner forks a study. `main` prunes the remains, and `wet` then merges `main` and is synced.
The study puts a weir under the dam's id. Merging `wet` into the study reported that `wet` had deleted it, and `--prefer source` removed the weir.
Real processes showed it too, on 0.3.2's data and on new data. So does a scenario that is forked from an older tag only after the pruning, if it travels by files.

**Cause.** The base is the mirror, which keeps the remains of every sweep since its source's oldest hold. `main` kept them only for a partner with something older than the sweep.
So the base had a record that `wet` never got, and that is just what a deletion looks like once its tombstone is pruned.

**Options.**

| Option | Verdict |
| --- | --- |
| Take the lack for pruning if the side has merged the sweep | [Tried before](../../design/named-sweeps.md). It misses real deletions. |
| Always report `deleted or collected` | The result would depend on when pruning ran, and real deletions would be doubted too. |
| Record in the scenario which stretches of `main` it skipped | That is one more record for every merge, and later merges must hand all of them on. Not built. |
| `main` keeps what its mirror keeps | Chosen. The merge then carries the remains into `wet`, so a lack is a deletion again. |

**Fix.** `Holds.partners` keeps the remains of garbage that was created before the last sync or export, for as long as any hold on the trunk is older than the sweep. A partner's study is such a hold, so `Studies` is gone.

What 0.3.2 has pruned cannot be brought back. If a base has remains without a name, one side has made the id again and the other has no record of it, the conflict says `deleted or collected`.
Preferring the side that lacks the entity still removes it, since that side may really have deleted it.

**Cost.** One old fork or tag keeps the remains, with content, of all later garbage that a partner was sent. The mirror paid that already, and so did `main` if the old fork ever merged. A cluster without partners or exports pays nothing.
[An earlier decision](restored-merges-differ.md) found this too dear for a conflict that loses nothing, but this one can lose an entity.

**Left.** `partner forget` lets the remains go. If that partner is synced again all the same, the conflict can still say `deleted`.

**Tests.** In `NamedSweepsTest`: `scenarioThatMergedMainAfterPruningHasDeletedNothing` and the three after it, `sentRemainsGoWithTheLastOlderScenario`, and `soDoesTheirLackInAScenarioWhileTheBaseHasThem`.
All failed without the fix except the restored cluster's, which keeps such remains anyway.
