# The USGS's site file was refused over its altitude accuracy

**Found by** a model that tested the code.

**How it showed.** `alt_acy_va` has cells such as `.1` and `010`, and the import asked whether they are codes.

**Cause.** The format row, which declares the column as text, was dropped unread.

**Fix.** That row decides where the cells alone would be refused as ambiguous.

**Weighed and dropped.** Always following the row would make text of the latitudes, which the USGS declares as `16s` and which 0.4.1 loads as numbers.

**Cost.** A stray word among numbers that are declared as text makes the column text, where it was refused.

**Test.** `RdbTest`.
