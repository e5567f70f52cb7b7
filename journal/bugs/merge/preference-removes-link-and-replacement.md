# A preference removed a link together with its replacement

**Found by** a model, testing independently.

**How it showed.** A table led a lake to `a` and `b`. One side corrected that to `c` and `d`, and the preferred side to `e` and `b`. The result had only `e`.

**Cause.** Both `c` and `d` counted as replacing `a`, and lost. The removal of `b` was one side's alone, and was applied.

**Fix.** `Replacements` groups new links with all that they may have replaced. A group is disputed, listed and settled whole. Where a key names one link of the base and recurs, the pair is a group by itself, so the other channel merges as usual.

**Ways not taken.** Pairing links without keys by their order would give `d` and `e`, but nothing stored says that `d` is the successor of `b`.

**Cost.** If the loser removed a second link of that table with no replacement, the preference now keeps it. The conflict names it.

**Test.** `MergeRouteDisputesTest.linkStaysIfItsReplacementLoses` and `channelWithAKeyOfItsOwnMergesByItself`.
