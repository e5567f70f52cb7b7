# A second header that repeats no title was loaded as a row (fixed as far as it can be)

**Found by** a model, while fixing [other second headers](second-header-with-other-ids.md).

**How it showed.** `id,name` joined with `dam,county` gave an entity `dam`, and dams whose `name` was their county.

**Cause.** A header was known only by the titles that it repeats.

**Fix.** It is also known by its form (`LoneTitles`): all its cells are words in the first header's case, it has rows above and below, and it is the only kind of row with such a word among the ids and in one more column.

**Weighed and dropped.** Refusing any row whose id alone has no digit would stop `lake,Lake` among `r1,Reach`, and an outlet called `sea`. A change in the ids' form below the row is no better, since small tables list reaches and then gauges.

**What no rule can do.** `id,name`, `mill,old`, `dam,county`, `weir,kent` is byte for byte both one table and two joined ones. Refusing it means refusing every table of plain words.

**Cost.** A true row such as `sea,unknown` between `r1,Mill` and `r2,Weir` needs `--one-header`.

**Test.** `LateFaultsTest.aSecondHeaderThatRepeatsNoTitleIsRefused` and `aRowOfWordsIsNoHeaderIfOtherRowsAreLikeItOrNoneFollows`. `aTableThatASecondHeaderLeavesValidIsLoadedAsWritten` has the limit, which is no fault: that file is a valid table.
