# A fork of a mirror moved the partner's clock

**Found by** a model, testing independently. With a source whose clock was 25 s fast, a fork of its mirror took the stamps of the partner's own `main` into the future, where reads were refused.
Those refusals are gone, since the partner's whole clock then leapt past the mirror's stamps. But so any writer's fork let one cluster's clock move another's stamps, and for good.

**Cause.** A fork's stamps must lie above its fork point, which is the source's stamp: a lower one names its parent's past. And a backup or a table of several branches closes one stamp on all of their shards.

**What a fix needs.** With one order of stamps, such a fork can only leap, or wait. Waiting refuses the fork for as long as the source is ahead, a month in
`BackupChainTest.partnerWorksOnAMirrorOfAClusterWhoseClockWasOnceAheadAndAgesNothing`, and a partner needs forks most when its source is lost. The third way gives a fork two starting stamps, its own and its parent's.
It breaks the rule that a snapshot holds exactly the commits up to its stamp: the fork's own first commit would lie below commits that it inherits.

So the fork's stamps must be ahead, and the partner's others can stay behind only if each line of forks has a time of its own. A shard closes one stamp for all of its branches, so that would be an offset,
applied to every stamp that enters or leaves a mirror or a fork of one: in calls, sync files, backups, tags and the bases of merges. It was not built.

**The attempt.** A model then built the third way in the simulation. A fork of a mirror that is ahead starts at the partner's own time, and names its parent's stamp in a second field. Nothing leaps.
The marked test passed, and so did reads, commits, `check` and a merge of the mirror into the fork. But the fork could be neither synced home nor backed up: "a run's stamps must rise from its base". That fails the whole cluster's backup, which is worse than the bug, so it was dropped.

The rule is no mere check. A copy's layer is unborn up to the stamp of its base, and home tells which of a study's commits it holds by one rising line of stamps through all its ancestors.
Home and a restored cluster would need the second stamp too, in a new format of sync files, and merges another order. Leaping only at the first sync or backup comes too late, since the fork's commits have their stamps by then.

On real processes with a source 25 s fast, `main` was stamped 23.6 s ahead after the fork. Reads at the present time and at that stamp, `digest`, `history` and a merge were all right.

**Fix.** Only an admin moves the clock. A fork waits for a mirror that is up to 5 s ahead, and is otherwise refused unless an admin passes `--allow-clock-leap`. A writer's `--take-over` of a mirror that is ahead
moved the source's clock in the same way, on the word of holdings that the writer supplies, and now needs an admin too. Small leaps are not allowed either, since repeating one would move the clock as far as a large one.

**Cost.** While a source's clock is ahead, its partner cannot fork the newest mirror without an admin. The leap is needed once for each time that the source gains.

**Test.** `ForeignClockTest`.
