# An export with a retyped root was refused, while parts retyped it unasked

**Found by** a model, testing independently.

**How it showed.** After `put root --type Basin`, the export of the branch needed `--retype` to load into an empty one. An import in parts instead let any table change the type of `root`.

**Cause.** The rule against retyping did not know that every branch has a root, and the parts did not apply it.

**Fix.** Either way, a row of an export may replace the type `Root`, also by none, and a row of a table may not.

**Weighed and dropped.** Letting any row do so would merge a reach that happens to be called `root` into the root.

**Test.** `PartsLikeWholeTest`: `onlyAnExportGivesRootAnotherType` and `anExportedRootMayHaveNoType`.
