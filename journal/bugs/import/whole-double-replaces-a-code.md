# A column of codes with a gap turns the stored codes into doubles

**Found by** a model, testing independently. Release 0.4.0 has it too.

**How it showed.** pandas writes such a column as doubles. The correction stored 1203.0 in place of the text `1203`, so searches missed it.

**Cause.** Only an integer became text where it replaced a code.

**Fix.** A double that is exactly whole does too, if the stored text has only digits. At first any numeral counted, so 2.0 over `1.5` became the text `2`. In delimited text `1203.0` stays as it is spelled, since codes such as `2.0` and `2.10` exist.

**Test.** `SparseRowsTest.aWholeDoubleReplacesACodeAsText`.
