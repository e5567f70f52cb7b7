# Open: a strong write over Bolt can wait a minute in a split

**Found by** a model, testing independently. 0.4.0 stalls too.

**How it showed.** Five nodes were split two to three, with a branch's shards on both sides. One driver read weakly, in write mode, from a shard of the minority. In one run of two, another driver's strong write to a healthy shard ended after 60 s in `TransactionTimedOut`, which drivers do not repeat.

**Cause.** The refused read sends all writers of its machine to the other side. Why the node there did not end the write was only read from the code: it spares a transaction while it can confirm the branch.

**Fix.** None was tried yet. A driver cannot say which shards its work needs, so no one table suits both kinds of work. The node that gets the write would have to refuse it with a transient error once it needs a shard beyond the cut.

**Cost.** None.

**Test.** `SharedTableTest`, expected to fail. It shows the table, and not the wait.
