# A CSV of over 16,384 columns was refused with a false cause

**Found by** a model, testing independently.

**How it showed.** The error said that there was no column `id`.

**Cause.** The parser's default limit ended the sample, and another delimiter won.

**Fix.** The limit is far above that on props, which the plan names.

**Cost.** None.

**Test.** `EveryRowTest.aTableMayHaveAsManyColumnsAsAnEntityMayHavePropsAndNoMore`.
