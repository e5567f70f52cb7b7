# A correction under a table's first name forked the river

**Found by** a model, testing independently. It was the rest of [an earlier bug](correction-under-another-name.md).

**How it showed.** A river was loaded, one reach was rerouted, and the file was imported with `--table rivers`. The reach then had both links.

**Cause.** A name that the user gave was never questioned.

**Fix.** A link with the name that the same files would get without `--table` is in doubt, wherever the table would remove it if it were its own.

**Weighed and dropped.** Asking about all other tables' links would stop every second table. Asking each time about `links` would stop every `--replace` of a named table beside an unnamed one, so a table of links is asked only while its sources have no link under its name. A river is asked for each reach that has none.

**Cost.** A second table with the same columns and link type as an unnamed one may need `--add`. Going from one given name to another still makes a new table, as it must.

**Test.** `DefaultNamesTest`: `aCorrectionUnderItsFirstNameAsksAboutTheOldLink` and `aTableOfLinksThatReplacesUnderItsFirstNameAsksOnce`.
