# `--text-column` made the code 12345678 into 1.2345678E7

**Found by** a model, testing independently, on b2a09857.

**How it showed.** pandas saves a column of codes with a gap as doubles. With `--text-column` they became `1.2345678E7` and `8158000.0`.

**Cause.** The text came from `Double.toString`.

**Fix.** A double is spelled with no exponent, and with no point if it is whole, as ids already were.

**Cost.** Importing such a file again changes the prop.

**Test.** `MeantColumnsTest.codesThatADataFrameMadeDoublesGetTheirDigits`.
