# An interrupted import that adds links is refused without its note (open)

**Found by** a model, testing independently.

**How it showed.** Run again on another machine, it stops with "this link may correct the link". `--add` finishes it.

**Cause.** New links beside unlisted ones are refused if some of the file's links are on the branch already, and its own first run has put them there.

**Fix.** None yet.

**Cost.** None.

**Tried, or weighed and dropped.** The branch after the interruption equals one for which the same file is a true correction. Writing the doubtful links first, in one commit if they are few, would tell most cases apart, at the price of accepting some corrections as additions. It was not built.

**Test.** `OtherLinksTest.anInterruptedImportThatAddsLinksIsFinishedWithoutItsNote`, which is expected to fail.
