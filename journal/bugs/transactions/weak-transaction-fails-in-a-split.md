# A weak transaction outside `run` fails throughout a split

**Fixed for Bolt, and open for our own clients. Found by** a model, while [fixing `run`](weak-run-fails-in-a-split.md).

**How it shows.** A weak transaction reads a shard with a majority and then one without, and is refused. So is each repetition.

**Cause.** Only `run` told the node that a transaction repeats one that was cut off.

**Fix for Bolt.** The node repeats a lone query itself, once. For any other transaction it remembers the client's machine, the branch and a hash of the first query, for a minute. The next weak transaction that matches begins where all shards can serve it.

**Cost.** Another thread of that machine with the same first query may get that older snapshot, with its age. A repetition whose first query has other parameters is not recognized.

**Still open.** No fix was built for `transaction()`. The client could begin the branch's next transaction at the older snapshot, but that may be unrelated work, which would turn stale and unable to write. A first read tells too little, since many kinds of work begin with the same entity.

**Tests.** `SplitBranchTest`, and `WeakAvailabilityTest.soDoesATransactionThatTheProgramBeginsAgain`, which is marked as expected to fail.
