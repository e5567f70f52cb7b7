# A rebase gave Bolt's transactions a final `EntityNotFound`

**Found by** a model, testing independently.

**Cause.** A rebase hands the name to a new branch, and the old one is `NotFound`. Our clients' users hold a handle and look the name up again. A driver has only the name.

**Fix.** After `NotFound` the node looks the name up. If it has passed on, the error is transient, and the node itself repeats a query outside a transaction, up to three times. If it is gone, the error is `DatabaseNotFound`.

**Cost.** One look-up for each `NotFound`.

**Test.** `test_work_that_a_rebase_interrupts_is_repeated` and `test_lone_queries_beside_rebases_act_once`.
