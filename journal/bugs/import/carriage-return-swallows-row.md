# A carriage return in a quoted last cell swallowed the next row

**Found by** a model, testing independently.

**How it showed.** In a file with tabs or spaces between its cells and LF at its line ends, such a cell was lost, and the next row's id became its value. The import succeeded.

**Cause.** FastCSV 4.1.0's strict parser, which those delimiters use, remembered the carriage return past the closing quote. It took the row's LF for the second half of a CRLF.

**Fix.** FastCSV 4.4.1. On all texts of up to seven letters, tabs, spaces, quotes, CRs and LFs, its strict parser agrees with its relaxed one, which commas use. In 4.1.0 they differed on 7,740.

**Cost.** None.

**Test.** `EveryRowTest.aCarriageReturnInALastCellSwallowsNoRow`.
