# Pipes overwrote the junctions that had their numbers

**Found by** a model, from the layout of published files.

**How it showed.** EPANET and SWMM number nodes and links apart. After both tables were imported, junction 10 had the type `Pipe` and both rows' props. Nothing was said.

**Cause.** A row's type replaced the stored one, as its props do.

**Fix.** A row that gives another type to an entity that has one is refused without `--retype`, also between two files of one command. `--replace` does not imply it, since scripts pass that on every run.

**Cost.** A table that corrects types needs the option. Rows with no type still merge with whatever has their ids, as a file of further columns must.

**Test.** `PublishedModelsTest.aPipeDoesNotOverwriteTheJunctionOfItsNumber` and `aTypeChangesOnlyWhereThereWasNoneOrAnOptionAsks`.
