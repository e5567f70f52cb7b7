# `--table links` removed the links of other tables

**Found by** a model, testing independently.

**How it showed.** Tables of `flows_to` and `measured_by` were loaded without names. Correcting the first with `--table links`, as the manual and an error advised, removed the `measured_by` links of its sources.

**Cause.** A name counted as the table's own whenever the option was given. But links store only the name, and all unnamed tables share the default ones.

**Fix.** `LinkTable.isNamed` follows from the name. A default name covers only the files' link types, typed or not. A river with a column of types had the same fault by another path, and now claims other types only under its own default name.

**Weighed and dropped.** Ignoring the option altogether would bring back the questions that passing a default name is meant to answer. That one use of "the option was given" stays.

**Cost.** To change the link type of an unnamed table, its old links must be removed by other means.

**Test.** `DefaultNamesTest.passingTheDefaultNameLeavesLinksOfOtherTypes`.
