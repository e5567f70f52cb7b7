# With `--comment`, a comment became the header or swallowed rows

**Found by** a model, testing independently.

**How it showed.** A comment that listed the columns was taken for the header, and one with an open quote hid two rows.

**Cause.** Comments were dropped after parsing, and the search for the header did not drop them at all.

**Fix.** `LineStarts` marks them for the parser, which skips them unless they lie in a quoted cell.

**Cost.** One more pass over the characters.

**Tried, or weighed and dropped.** Dropping the lines before the parser would cut lines out of quoted cells.

**Test.** `EveryRowTest.commentsAndTheMarksOfJoinedFilesMakeNoDifference`.
