# A weak transaction outside `run` fails throughout a split

**Found by** a model, while [fixing `run`](weak-run-fails-in-a-split.md).

**How it shows.** A weak transaction reads a shard with a majority and then one without, and is refused. So is each repetition.

**Cause.** Only `run` told the node that a transaction repeats one that was cut off.

**Fix for Bolt.** The node repeats a lone query itself, once. For any other transaction it remembers the client's machine, the branch and a hash of the first query, for a minute. The next weak transaction that matches begins where all shards can serve it.

**Cost.** Another thread of that machine with the same first query may get that older snapshot, with its age. A repetition whose first query has other parameters is not recognized.

**Fix for our clients.** They do the same, each for itself: a branch's route remembers the first entity or query of an interrupted transaction, and the next weak one that begins alike says that it follows a cut.

This was first rejected, because many kinds of work begin with the same entity. Unrelated work can indeed take the mark, and is then stale, with its true age, and unable to write. But that befalls one transaction for each that failed, and only while the cut lasts. The alternative was that the interrupted work fails throughout.

**Tests.** `SplitBranchTest`, `CutOffQueryTest.aWeakTransactionThatIsBegunAgainTellsOfTheCut`, `test_a_weak_transaction_that_is_begun_again_tells_of_the_cut`, and for the node's part `WeakAvailabilityTest`.
