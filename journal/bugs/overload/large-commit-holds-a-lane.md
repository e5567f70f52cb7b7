# The largest commits hold up their lanes

**Still open. Found by** a model, testing independently. A commit of 99,000 links holds its leader's lane for about 245 ms. When I ran one, other users' slowest commit took 0.2 s, and nothing failed.

**Cause.** A leader checks a commit in one step, since nothing may change between its checks and its stamp, and a replica applies an entry in one step too.

**Since then** the look-ups of its checks [give way](../../design/lane-steps.md). What is left in one step is proportional to the request: its footprint, its locks, and applying it.

**What a fix needs.** An entry would have to be applied over several turns, hidden from readers. Staged commits do that for deletes, but they write everything twice and lock the layer. Writing an entry's records ahead of its
applied index would be cheaper, but a store could then hold part of a commit, which a revival without the log must never meet. I did not build either.

**Test.** `LaneTurnsTest.aLargeCommitIsAppliedOverSeveralTurns`, marked as expected to fail.
