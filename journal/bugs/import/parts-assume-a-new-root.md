# An import in parts took `root` to be as in a new cluster

**Found by** a model, reading the code while joining the rules of the two imports.

**How it showed.** In a branch that had only a `root` of the type `Basin`, parts refused a row that gave it that very type, and let one with the type `Root` retype it. A whole import did the opposite. The cell `3` also replaced root's double by an integer.

**Cause.** Parts had their own copies of the rules for a row, and these assumed what the whole import read.

**Fix.** Parts read `root` from their ledger, which was forked when the import began. Both imports now get a row's links, keys and lone ends from `ParsedRow`, its refusals from `RowRules` and `JoinedEnds`, and the edit of a stored entity from `Edits`.

**Weighed and dropped.** Running the whole planner on each file would leave only one importer. But it sorts on disk, where parts promise to need no scratch space, and it would read every link's source from a branch that is known to be empty.
So parts keep their own way of committing, and their refusals of what only a whole table can decide.

**Cost.** One more read for each part.

**Test.** `PartsLikeWholeTest.bothWaysGoByTheRootThatTheBranchHas`. `InterruptedPartsTest` compares both imports on random tables of all four shapes, with parts that lose their place within a file.
