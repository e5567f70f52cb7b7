# A repeated decision hid an add from a strong read

**A wrong answer. Found by** `TransactionTrapsTest.aPrepareSurvivesASplitAndADeadGateway`, on four seeds of 100, before any release.

**How it showed.** A commit added to entities on two shards, and its gateway died. A later strong read saw one of the two unchanged. A transaction could then have written over the add.

**Cause.** A leased read [sees a prepare's writes once it is decided](../../design/hot-entity-turn.md). Several leaders may recover one commit, so its decision can arrive twice. The second is logged without sums, since only the first is applied, and it replaced the writes that reads were shown.

**Fix.** Only the first decision counts for such reads, and a prepare that adds is read only once it is applied.

**Cost.** A strong read after an `add` on several shards waits for the decision's entry, as in 0.5.0.

**Why it was missed.** The new tests only set props. That class was run near the change, but with one seed of its twelve.
