# The command line printed line breaks and terminal escapes in names

**Found by** a model, testing independently.

**How it showed.** `traverse` printed three lines for two ids.

**Cause.** Only props' values were escaped.

**Fix.** `Printable` escapes each line that holds users' names, and all results, progress and errors pass through it.

**Cost.** None.

**Test.** `FileCommandsTest.usersNamesCannotPassForLinesOrForATerminalsCommands`.
