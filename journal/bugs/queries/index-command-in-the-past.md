# Index commands acted in a read of the past

**Found by** a model, testing independently.

**How it showed.** `DROP INDEX` at a tag dropped the index.

**Cause.** Such a transaction refuses edits, and the command makes none.

**Fix.** It is refused. A mirror still takes the commands, since a partner needs indexes too.

**Cost.** None.

**Test.** `IndexRightsTest.aReadOfThePastChangesNoIndex`.
