# An export in parts could not go on after a rebase

**Who found it.** A model, testing independently.

**How it showed.** Part 2 was refused as another export, though it had the branch, tag and folder of part 1.

**Cause.** The folder was marked with the branch's id, which a rebase changes.

**Fix.** It is marked with the id of the stored branch that holds the tag.

**Cost.** One more call for each part. An export that 0.4.0 began at a tag from before a rebase has to begin anew.

**Test.** `RebasedBranchCommandsTest.anExportInPartsGoesOn`.
