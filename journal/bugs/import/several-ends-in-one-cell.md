# A cell with several ends was one id, and the advice gave a wrong river

**Found by** a model, from the layout of published files.

**How it showed.** SWORD names all downstream reaches in one cell, parted by spaces. The refusal advised `--missing create`, which made an entity `31 21`, or `--missing skip`, which cut both channels.

**Cause.** Only JSON and Parquet could give a list of ends.

**Fix.** `--split-ends` makes such a cell a list. Without it, a missing end whose parts are ids is refused under every `--missing`, and the error names the option and the mark. Splitting unasked would break ids such as `Mill Creek` or `3,4`.

**Cost.** The parts of up to 100,000 missing ends are looked up. Further ones are not examined.

**Test.** `PublishedModelsTest.aCellOfSeveralEndsIsRefusedUntilAnOptionSplitsIt` and `anEndWithASpaceMayBeOneId`.
