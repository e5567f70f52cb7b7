# Two rows for one id were mixed if they stood on one line

**Found by** a model, testing independently, on b2a09857.

**How it showed.** A JSON array as `json.dump` writes it had two different rows for one id. The import gave an entity with values of both, where it should have refused the file.

**Cause.** Rows were told apart by their line numbers.

**Fix.** Every row after a file's first counts as a repetition. Links on one line sort by their numbers.

**Cost.** None.

**Test.** `MeantColumnsTest.twoRowsForOneIdAreRefusedOnOneLineToo`.
