# `--replace` removes a user's link whose key is `0`

**Found by** a model, testing independently.

**How it showed.** A link that a program had made with the key `0` was removed as one that the table no longer lists.

**Cause.** Nothing but the keys `0`, `0-1` and so on shows that an import made a link.

**Fix.** None. Released imports wrote those keys with no other trace, so the two links are the same record. Importing the rows `A,B` and `A,C` leaves the same branch as importing `A,B` and linking `A` to `C` with the key `0`, and `--replace` with `A,B` must remove the link in the first case. Other props prove nothing, since users add them to imported links. Refusing would refuse every `--replace` that removes a link. New imports could take a key that users are unlikely to choose, but then two branches that import one row before and after the upgrade would merge into two links, and the old links would remain ambiguous.
A hidden mark on imported links has the same gap: a link without it is a program's, or that of any earlier import. A mark on programs' links would need a read before each `link`, since linking again is how a program adds a prop to an imported one.

**Cost.** None.

**Test.** `OtherLinksTest.aUsersLinkWithTheKeyZeroIsNotReplaced`, which was expected to fail.

**Closed** by [storing the tables that list a link](../../design/link-origins.md). The gap that is named above is real: a program's link and an old import's both lack the mark. Neither is removed now until the user names it, so `--replace` is refused only over such links. Tests: `DoubtfulLinksTest.aUsersLinkWithTheKeyZeroIsNotReplaced`, and `ReimportTest.aProgramsLinkWithTheKeyZeroOutlastsReplacing` on real processes.
