# `history` skipped commits just after a large merge

**Found by** a model, reading the code, as a lead. A test in the simulation confirmed it, and another model, testing independently, showed it on a real cluster.

**How it showed.** A record that a large merge had written was rewritten many times before the merge's [stage](../../design/staged-commits.md) had drained. `history` left some of those commits out.

**Cause.** A shard sends only so many versions or bytes of one record, and the reader goes on below the oldest that it got. The shard then added the staged version, which was older still, so the reader passed over all
that lay between. The first backup or sync of a branch and `check` read in the same way.

**Fix.** `LayerScan` leaves a staged version out if it has cut that record's history above it. The next read finds it.

**Cost.** None.

**Other ways.** Refusing such reads during a drain, as those of superseded versions are, would have made every `history` wait for it.

**Test.** `StagedMergeTest.historyHasEveryEditOfWhatIsNotDrainedYet`.
