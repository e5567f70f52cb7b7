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

**After `partner forget`.** Forgetting removed the only record that anything had been sent, so `main` pruned the remains, and the false `deleted` came back if that partner was synced again.
It now leaves one row for each branch, with the last stamp that was sent (`Pins.FORGOTTEN`). That keeps no snapshot readable, and has two uses:

- Pruning still counts the branch as sent up to there. While `wet` exists the remains stay, so the merge has no conflict.
- It travels with each run. If only the partner had something older than the sweep, the remains do go, and a fork of that study can later merge `main` without them.
  Its lack of a record is then `deleted or collected`, for the sweeps up to that stamp alone.

Keeping the remains for a forgotten partner's studies too would make the second case exact. But nothing could ever free them, and freeing them is what the command is for.
The cost is that `partner forget` frees no remains while the source itself has an older fork or tag.

**What was collected while the partner was forgotten.** This twin showed once the first was fixed. `main` collects a dam that the mirror has live, and prunes its remains. The next sync brings the whole state, and
the mirror's lack of the dam passed for a deletion, also on real processes of 0.3.2. A run already says up to which stamp its source has spared no remains. If that is past the mirror's last stamp, the mirror now stores
that its remains are complete only from this run on, and a merge from an older base says `deleted or collected`. It doubts real deletions too, once for each study. Two studies of the same old snapshot doubt nothing.

**Tests.** In `NamedSweepsTest`: `scenarioThatMergedMainAfterPruningHasDeletedNothing` and the six after it, `sentRemainsGoWithTheLastOlderScenario`, and `soDoesTheirLackInAScenarioWhileTheBaseHasThem`.
All failed without the fix except the restored cluster's, which keeps such remains anyway.
