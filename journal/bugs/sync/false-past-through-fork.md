# A new fork in a restored cluster read a past that was never restored

Found by a model, testing independently.

**How it showed.** Read or forked at a stamp before the backup, it showed an empty or outdated graph, where its parent said `Expired`.

**Cause.** Only the asked branch's own restore was looked at.

**Fix.** The check follows the stamp to the ancestor that holds it.

**Cost.** None.

**Test.** `RestoredPastTest.pastThatWasNotRestoredIsExpiredThroughAnyFork`.
