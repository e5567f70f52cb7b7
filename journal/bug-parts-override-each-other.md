# A partitioned table lost all but the last row of an id

**Found by** a model, testing independently.

**How it showed.** A frame with two rows for one id was refused when saved whole, and lost a row when partitioned by year. A vertex of Neptune's that spanned two parts lost its first label. A reach with other junctions in a later file got both links, and its props named one.

**Cause.** `EntityRows` let every file replace the earlier ones.

**Fix.** Parts share a table number, and rows must agree within a table. Parts are known by their folders or names, and their columns. Different junctions for one reach are refused across tables too.

**Cost.** Parts whose names no known program gives, outside folders such as `year=2020`, still count as separate files.

**Tried, or weighed and dropped.** Taking all files with the same columns for one table would refuse `base.csv` beside `fixes.csv`.

**Test.** `FoldersTest`.
