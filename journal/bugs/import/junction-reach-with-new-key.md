# A reach between junctions doubled its link when its key was corrected

**Found by** a model, testing independently.

**How it showed.** With `--link-column key`, a row that changed only its key got a second link, without a word.

**Cause.** No prop records such a reach's earlier key. The links between its junctions counted as possibly its own only if it left them.

**Fix.** They count whenever no link there bears its mark. One that no row lists is left to `--replace` or `--add`.

**Cost.** An interrupted first import of such a table needs `--add` to go on, if another table links the same junctions.

**Test.** `DoubtfulLinksTest.aReachWhoseKeyIsNoPropDoesNotDoubleItsLinkWhenThatChanges`.
