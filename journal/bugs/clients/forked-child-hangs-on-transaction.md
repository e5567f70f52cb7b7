# A forked worker hung on its parent's open transaction

**Found by** a model, testing independently.

**How it showed.** A read waited 10 s and raised `Unavailable`, and a commit `OutcomeUnknown`.

**Cause.** The process was checked where a node is chosen, which a transaction that has read skips.

**Fix.** Every call of a transaction checks it.

**Cost.** One `getpid` for each call.

**Test.** `test_a_forked_child_cannot_go_on_with_its_parents_transaction`.
