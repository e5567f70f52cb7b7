# A correction under a second given name forked the river

**Found by** a model that reviewed the code.

**How it showed.** A river was loaded with `--table rivers-2030`, and corrected with `--table rivers-2031`. A rerouted reach had both links. It was the rest of [an earlier bug](correction-under-a-first-name.md).

**Cause.** Two given names were always two tables.

**Fix.** A table with no link at its files' sources is asked about another table's links there, if its rows repeat a link of that table or an option says that they correct something. Which tables it repeats is known only after all ranges are planned, so those links wait in a sorter of their own.

**Weighed and dropped.** Asking every new table would stop each second one. Asking only with an option misses rivers, which need none. Demanding that most rows repeat would let a large correction through.

**Cost.** A second table that shares a link with the first, or is first loaded with `--replace`, needs `--add` once. So does a later file of it that has only new sources and such a sign. A correction that repeats no link and has no option is still a second table: its files and options are exactly those of one.

**Test.** `TableNamesTest`, from `aRiverThatIsCorrectedUnderANewNameIsAskedAboutItsOldLinks` on. `SeveralTablesTest` models when a named table may be asked.
