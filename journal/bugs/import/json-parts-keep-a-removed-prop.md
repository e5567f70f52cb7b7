# `--replace` keeps a removed prop if no row of the same JSON part has that field

**Found by** a model, testing independently. Release 0.4.0 has it too.

**How it showed.** Spark leaves out null fields. A row that had lost its flow lay in a part without any, and kept the old value. In one file it lost it.

**Cause.** Each file knew only its own fields, though the parts of a folder are one table.

**Fix.** JSON parts pool their fields and objects after the first reading.

**A regression on the way.** The first form pooled all parts under the folder that the command names. A tester put two data sets in subfolders of it, and the gauges lost a prop that only dams had a field for. Parts now pool only within their own data set.

**Test.** `SparseRowsTest.aFieldThatOnlyOtherPartsHaveIsRemoved`, and the next.
