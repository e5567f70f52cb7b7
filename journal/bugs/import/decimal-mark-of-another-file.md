# Another file's decimal point made 1.240 into 1.24

**Found by** a model, testing independently, on b2a09857.

**How it showed.** A file with semicolons and decimal commas had the cell `1.240`. Alone it was refused as doubtful. Beside a file with `12.5` in that column it gave 1.24.

**Cause.** The cells of all files are pooled to give a column one type, and the decimal mark was taken from the same pool.

**Fix.** A doubtful cell must read the same by the clues of its own file, and of the table's parts that have semicolons if it does.

**Cost.** Some files have to be imported apart.

**Test.** `MeantColumnsTest.anotherFileDoesNotSettleADoubtfulDecimalMark`.
