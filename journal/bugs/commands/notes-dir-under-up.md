# `up` could not put the notes on another volume

Found by a model, testing independently. Without `--address`, `up --node-option=--notes-dir=DIR` failed with "should be specified only once".

**Cause.** `up` always passed a `--notes-dir` of its own.

**Fix.** It passes its own only if the user gives none.

**Cost.** None.

**Test.** `LocalClusterTest.keepsTheNotesWhereItIsTold`.
