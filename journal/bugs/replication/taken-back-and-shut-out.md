# A node that had been taken back turned its clients away for 30 s

**Found by** a model, when a change of timing failed one seed of a test. With the former timing, 10 of 60 seeds failed.

**How it showed.** A retired node was taken back and started at once. It rejoined and led shards, but told clients for 30 s that its key was shut out.

**Cause.** The first peer that it reached had not heard of its return yet. That peer's catalog was no older than the node's own, so the node believed it, and nothing but time ended that.

**Fix.** It also ends once the node has a catalog that is newer than that peer's, and in which its key is good.

**Wrong guess.** I first suspected the clock's panel, since the failure came after a restart. The error's text, which the test did not print, named the cause.

**Cost.** None.

**Test.** `MissedChangesTest.aNodeThatLearnsOfAReturnAndARetirementAtOnceShutsOutOnlyTheRetired`.
