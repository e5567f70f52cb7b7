# A table's first row was dropped as a format row, or loaded although it held units

**Found by** a model, testing independently.

**How it showed.** A TSV lost the row `1N 2N`, and `id,km,m3/s` became an entity.

**Cause.** The row was judged by itself: any like RDB's was one, and units needed brackets.

**Fix.** It is compared with the rows below. Unless comments stand above the table, it is no format row if a cell has its like there, and dropping one gives a note. It is refused as units if it repeats an entity table's first title, or has only common units, two at least, that no later row has.

**Cost.** None. Units that are not in the short list, above columns that are not numeric, still load.

**Test.** `EveryRowTest.aFirstRowIsNoFormatRowIfOthersLookLikeIt` and `aRowOfUnitsIsRefusedWithoutBracketsToo`.
