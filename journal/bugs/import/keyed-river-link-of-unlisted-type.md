# A keyed river row left its old link if no row had that type any more

**Found by** a model, testing independently, on b2a09857.

**How it showed.** A table with `--link-type-column` and `--link-column key` was corrected by a file of one row. A reach that became an outlet kept its link, and one whose link changed its type had both.

**Cause.** A link with a free key counted as imported only if the files have its type.

**Fix.** For a keyed table, any link to the end that the reach's prop names may be its own. One of another type is so if a row has its key. If the row gives up that end and no other link fits, `--replace` or `--add` decides.

**Cost.** Such an outlet needs an option.

**Test.** `DoubtfulLinksTest.aKeyedRowKnowsItsLinkThoughNoRowHasItsTypeAnyMore`.

**Found later** by a model that tested the fix. `--replace` removed a user's link if it was the only one left to the old end. Nothing tells the two apart, so that part is undone: such a link stays with `--replace` or `--add`, and is refused without them. `aKeyedOutletLosesItsLinkThoughNoRowHasItsTypeAnyMore` was expected to fail.

**Closed** by [storing the tables that list a link](../../design/link-origins.md). Tests: `OwnLinksTest.aKeyedOutletLosesItsLinkThoughNoRowHasItsTypeAnyMore` and `DoubtfulLinksTest.anyKeyMayBeThatOfATableWithAColumnOfKeys`.
