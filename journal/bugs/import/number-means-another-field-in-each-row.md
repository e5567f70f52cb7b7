# A column's number means another field in each row of JSON

**Found by** a model, testing independently. Release 0.4.0 has it too.

**How it showed.** With `--target-column 2`, an outlet that lacked its target was linked to the reach that its stream order happened to name. `--ignore-column 3` dropped the third field of every row that had none called `3`.

**Cause.** Each set of keys gets a header of its own, and the number was counted within that.

**Fix.** A number is a name if any row of the file has such a field. Otherwise it must mean the same field in all rows and parts, or the import is refused.

**Weighed and dropped.** Counting in the first row would go wrong if that is the outlet's. Refusing all numbers would break imports of uniform rows.

**Cost.** A file whose fields are named by number is read once more.

**Test.** `SparseRowsTest.aNumberThatMeansSeveralFieldsIsRefused`.
