# The largest commits hold up their lanes

**Still open. Found by** a model, testing independently. A commit of 99,000 links holds its leader's lane for about 245 ms. When I ran one, other users' slowest commit took 0.2 s, and nothing failed.

**Cause.** A leader checks a commit in one step, since nothing may change between its checks and its stamp, and a replica applies an entry in one step too.

**What a fix needs.** The check would have to take its locks first and then give way, and an entry would have to be applied over several turns, hidden from readers. Staged commits do that for deletes. I did not build it.

**Test.** `LaneTurnsTest.aLargeCommitIsAppliedOverSeveralTurns`, marked as expected to fail.
