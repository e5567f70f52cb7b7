# Deleted tags were never released while a node was silent

**Who found it.** A model that reviewed the code.

**How it showed.** While one node was down and not retired, the versions of every deleted tag stayed, however long that lasted.

**Cause.** A deleted tag lingers for open transactions, and went only after a poll that all nodes answered. Everything else gives a silent node the 24 hours that a transaction can last.

**Fix.** The lingering row's key has the time of the deletion. It goes once that is older than any transaction of a silent node.

**Cost.** None. The space still comes back a day late while a node is silent.

**Test.** `DeadNodeTest.aDeletedTagIsReleasedOnceNoTransactionOfASilentNodeCanBeOpenAtIt`.
