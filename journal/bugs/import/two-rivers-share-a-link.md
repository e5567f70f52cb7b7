# Correcting one river table removed a link that another still named

**Found by** a model, testing independently.

**How it showed.** A reach had `down=2` and `diversion=3`, from two tables. Both were corrected, to 3 and 2. Both imports succeeded, and the link to 3 was gone.

**Cause.** A row without a key means the link between its ends, so after the first correction one link stood for two rows. The second table's prop named it, and nothing asked who else did.

**Fix.** This is the second half of [the rule](junction-reach-takes-other-links.md). Every link that a row gives up passes through `Releases`. If a prop of either end that is no column of the files names the other end, or the link bears the id of another reach that names both, the import is refused until `--add` or `--replace` decides.

**Cost.** The ends of the links that go are read once more, in batches. A refusal may be needless: the other prop may be a quantity that equals the id, or belong to a link of another type.

**Weighed and dropped.** Giving the second table a parallel link: nothing would tell the two apart at the next correction. Counting the files' own columns as claims: a river's outlet or main stem is often its next reach too, and one table would need options. If one file is imported twice, with two columns as the target, the second run restores a link that the first has removed.

**The second fix.** A link that a table of links shared with a row went with the row, props and all. So did one that another column of the same file still named. `Releases` now judges a link by what the import
leaves behind: *a row removes a link without an option only if the link holds nothing but what the row gave it, and no prop names it afterwards*. Copies that earlier releases made count as the row's.
The files' other columns are claims too, if the branch has links for at least half of their values (`LinkingProps`). That tells a column of diversions from an outlet or a length, and errs towards a refusal.
It costs an option for a row that moves a link to which a user has added a prop, which used to vanish without a word. The changed props of a river are sorted twice more, and a column in doubt is sampled once.

Stored evidence was weighed again. A hidden mark on each link would need new formats for folders and sync files, and its own rules in digests and merges. Every link that exists today would still lack it, so no rule could go.

**Left open by that.** If the table of links gives the link no props of its own, importing it after the river writes nothing. The branch is then the same as after the river alone, whose correction must move the link without an option.
Refusing that table instead would refuse the second run of any table of links whose entities name their neighbours.

**Test.** `OtherLinksTest.aLinkThatTheRowsOfTwoRiversNameIsLeftToAnOption`, and `DoubtfulLinksTest`. `SeveralTablesTest` no longer excuses a canal that a row has shared.
`aRowThatMovesLeavesTheLinkThatATableOfLinksHasToo` was expected to fail.

**Closed** by [storing the tables that list a link](../../design/link-origins.md). The table of links adds its name to the shared link, which then stays. `Releases` and `LinkingProps` are gone. Tests: `OwnLinksTest.aRowThatMovesLeavesTheLinkThatATableOfLinksHasToo` and `aSharedLinkGoesWithTheLastTableThatListsIt`.
