# A node that returns to a former machine can pass an old volume for current

**Still open. Found by** a model, reading the code.

**How it shows.** A node moves from one machine to another, and later back, with its volume rolled back to the moment at which it left. It votes with its old log. If the other holder of a commit is silent, the commit is lost. The move itself was only reasoned; the test starts from the state that it leaves.

**Cause.** The first machine has not booted, and its tally still fits that volume.

**No fix has been attempted.** Folder and memory equal those of a plain restart, so nothing on the machine can show it. Peers could: a node would draw a number for each memory that it runs on, and have every other voter store it before it votes. That needs a new field in the consensus messages and the log, and a new search of the [vouching rules](../../design/vouching.md). It would still miss a move during which the third replica was declared lost.

**Test.** `UnseenRollbacksTest.aCommitOutlastsARollbackUnderAWholeSealWhileItsOtherHolderIsSilent`, marked as expected to fail.
