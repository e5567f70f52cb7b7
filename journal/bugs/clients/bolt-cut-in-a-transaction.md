# A Bolt transaction whose node was cut off was not repeated

**Found by** a model, testing independently.

**How it showed.** It waited 60 s, twice the time for which drivers retry, and then got a final error.

**Cause.** Nothing looked at the cut while a request waited.

**Fix.** Every 2 s a waiting strong read asks whether the node would still begin its transaction, and otherwise ends with a transient error. A commit is never ended so.

**What did not work.** The first fix rolled the transaction back and waited for the reply. That passed the reproduction, but after 62 s: a rollback does not wake a request that waits for a leader. Now the reply is not waited for. Ending it whenever the catalog is out of reach would stop long queries on branches whose shards are well.

**Cost.** None.

**Test.** `test_bolt_faults.py`, `test_a_transaction_whose_node_is_cut_off_may_be_repeated`.
