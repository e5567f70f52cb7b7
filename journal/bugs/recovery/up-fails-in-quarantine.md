# `up` failed while `main` was quarantined

**Found by** a model, testing independently.

**How it showed.** It started the nodes, and then exited with 1 and the quarantine's message.

**Cause.** It reads `main` to learn whether the cluster serves, and knew only of a deleted `main` as a refusal that means yes.

**Fix.** That refusal counts as an answer too.

**Cost.** None.

**Test.** `StartsAfterRevivalTest.upSucceedsWhileMainIsQuarantined`.
