# A branch's usage can count fewer commits than its log has (open)

**Found by** a model, testing independently.

**How it shows.** The usage had three commits where the log had two writes, a merge and a reset.

**Cause.** It is not confirmed. A commit counts only when the shard that stamped it applies its records (`Activity.committed`). One that writes nothing on that shard would count nowhere. My first guess, that any reset on several shards does that, was wrong: twelve on `main` were all counted.

**No fix was tried yet.** That shard could count the commit when it records the decision.

**Test.** `CommitCountTest` is expected to fail.
