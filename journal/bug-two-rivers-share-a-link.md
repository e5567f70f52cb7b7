# Correcting one river table removed a link that another still named

**Found by** a model, testing independently.

**How it showed.** A reach had `down=2` and `diversion=3`, from two tables. Both were corrected, to 3 and 2. Both imports succeeded, and the link to 3 was gone.

**Cause.** A row without a key means the link between its ends, so after the first correction one link stood for two rows. The second table's prop named it, and nothing asked who else did.

**Fix.** This is the second half of [the rule](bug-junction-reach-takes-other-links.md). Every link that a row gives up passes through `Releases`. If a prop of either end that is no column of the files names the other end, or the link bears the id of another reach that names both, the import is refused until `--add` or `--replace` decides.

**Cost.** The ends of the links that go are read once more, in batches. A refusal may be needless: the other prop may be a quantity that equals the id, or belong to a link of another type.

**Weighed and dropped.** Giving the second table a parallel link: nothing would tell the two apart at the next correction. Counting the files' own columns as claims: a river's outlet or main stem is often its next reach too, and one table would need options. If one file is imported twice, with two columns as the target, the second run restores a link that the first has removed.

**Still open.** A table of links leaves no prop behind. If a river's row names the ends of one of its links, the two are the same link, and it goes when the row moves.

**Test.** `OtherLinksTest.aLinkThatTheRowsOfTwoRiversNameIsLeftToAnOption`, and `SeveralTablesTest`. Marked as expected to fail: `aRowThatMovesLeavesTheLinkThatATableOfLinksHasToo` and `aFileThatIsImportedForTwoColumnsKeepsTheLinkThatOneStillNames`.
