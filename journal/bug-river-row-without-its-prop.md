# A corrected river row leaves its old link if the prop that named it is gone (open)

**Found by** a model, testing independently.

**How it showed.** After the reach's prop was removed or the column renamed, a file of just the corrected rows left both links, with a note. So it did after an edit of the prop in a table that names the upstream end, and when a reach lost one of two channels to one reach that differ only in type.

**Cause.** The prop is the only evidence of which link a row made. Without it the link looks like one of another table.

**Fix.** None. `--replace` removes the old link.

**Cost.** None.

**Tried, or weighed and dropped.** Refusing whenever a reach has an imported link that no prop names would also refuse the first import of a river beside a table of canals, which earlier releases took.

**Test.** `OtherLinksTest.aRowMovesItsLinkAlthoughThePropThatNamedItIsGone`, which is expected to fail.
