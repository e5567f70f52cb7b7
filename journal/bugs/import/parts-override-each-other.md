# A partitioned table lost all but the last row of an id

**Found by** a model, testing independently.

**How it showed.** A frame with two rows for one id was refused when saved whole, and lost a row when partitioned by year. A vertex of Neptune's that spanned two parts lost its first label. A reach with other junctions in a later file got both links, and its props named one.

**Cause.** `EntityRows` let every file replace the earlier ones.

**Fix.** Parts share a table number, and rows must agree within a table. Parts are known by their folders or names, and their columns. Different junctions for one reach are refused across tables too.

**Cost.** Parts whose names no known program gives, outside folders such as `year=2020`, still count as separate files.

**Tried, or weighed and dropped.** Taking all files with the same columns for one table would refuse `base.csv` beside `fixes.csv`.

**Test.** `FoldersTest`.

**Found later** by a model that tested the fix. `data_2023.csv` and `data_2024.csv` were taken for parts, so a file named between them overrode the later one. Only files found in a folder are parts now, and not by such names. So parts that are named one by one, and DuckDB's `data_0` and `data_1` outside partitions, override each other as in 0.3.1. Tests: `FoldersTest.yearlyFilesOverrideEachOther` and `filesThatAreNamedOneByOneCountInTheirOrder`.

**Closed** by dropping the guess from names. No file of a folder replaces another's values: those with the same columns are one table, and others may only add props. `base.csv` beside `fixes.csv` must now be named one by one, which also puts their order in the user's hands instead of the alphabet's. Tests: `FoldersTest.twoFilesOfAFolderDoNotOverrideEachOther` and `filesOfAFolderMayEachAddColumns`.
