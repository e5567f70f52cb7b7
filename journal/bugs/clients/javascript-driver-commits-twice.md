# Neo4j's JavaScript driver can commit twice (open)

**Found by** a model, testing independently.

**How it showed.** A node was killed under a load of `executeQuery`. Some calls succeeded, and had created two entities.

**Cause.** That driver repeats a transaction after any broken connection, also once it has sent `COMMIT`. The Python driver does not.

**Fix.** None is possible in a node. The repetition has the same text, parameters and bookmarks as a second call made at the same time, and no id. Refusing equal transactions would lose real ones. The manual says what to do.

**Cost.** None.

**Verdict.** It is the driver's fault: the node gets two transactions, and commits each once.

**Test.** `test_each_commit_that_the_javascript_driver_sends_acts_once_though_a_reply_is_lost`.
