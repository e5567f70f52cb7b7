# `up` did not return while an import held `main`

**Found by** a model, testing independently.

**How it showed.** The first import into `main` was killed, and the user ran `down` and `up`. That waited, though `status` was healthy, so a script never came to resume the import.

**Cause.** `up` waits for a strong read of `main`, and a load refuses those.

**Fix.** That refusal comes from the shard's leader, so it proves that the cluster serves, and `Readiness` accepts it. Its words are a constant of the API module. A field in the branch's description would have come from the catalog alone, and said nothing of the shards.

**Cost.** None.

**Test.** `LocalClusterTest.upReturnsWhileALoadHoldsMain`. It was written after the fix; the reproduction on real processes failed before.
