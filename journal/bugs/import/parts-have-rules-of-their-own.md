# An import in parts still had rules of its own

**Found by** a model, reading both importers side by side.

**How it showed.** By the code, parts did not check the limit of 100 origins for a link, so a node would have refused it after all entities were written. They also measured `root`'s row without the props that it has.

**Cause.** What a row does to its entity, the check of `--link-type` and the cutting of edits into commits were each written twice.

**Fix.** `EntityWrite` decides for both what a row changes and why it is refused. `RowRules` has the limit, `Sheet` the whole check of the link type, and `Batch` cuts all commits.

**What stays apart.** A whole import learns of a missing end or a second row from its sorted rows. A part has no scratch space, and learns of them from a node's refusal, so it refuses what a plan could have joined or created.

**Test.** `PartsLikeWholeTest.aLinkWithTooManyOriginsIsRefusedBeforeAnythingIsWritten`.
