# `--rename` and `--ignore-column` hit a column that had just been renamed

**Found by** a model, testing independently, on b2a09857.

**How it showed.** `--rename x=y --rename y=x` swapped nothing. `--rename corrected=flow --ignore-column flow` loaded the column that was to be left out.

**Cause.** The options were applied one after another, each to the result of the last.

**Fix.** All are looked up in the header as the file has it, and then applied. Other options prefer a column that is not left out.

**Cost.** None.

**Test.** `MeantColumnsTest.twoColumnsSwapTheirNames`.

**Found later** by a model that tested the fix. A JSON row that lacked the ignored field lost the renamed one. A name that any row has now means only that field. Test: `MeantColumnsTest.aRenamedFieldStaysInARowThatLacksTheIgnoredOne`.
