# The end 2.10 was stored as 2.1, and its corrected row kept the old link

**Found by** a model, testing independently.

**How it showed.** Junctions were numbered as sections. After a row that began at `2.10` was corrected, its old link stayed, and its prop had named the junction `2.1`.

**Cause.** The link's end kept its spelling, but the prop was typed as a quantity. The old link was then looked for at `2.1`. Props were also compared as numbers when they were text.

**Fix.** A column of ends is text if a double would respell one of its fractions. In `IdProps`, a text names only its own spelling. A stored double is looked for with up to six more zeros, and the link's key tells which is meant. Where a river's double fits two of its links, an option decides.

**Cost.** Such a column's props become text when it is imported again. Making every column of fractional ends text would have spared that last refusal, but changed props that are right.

**Test.** `OtherLinksTest.anEndThatANumberWouldRespellIsText`, and `SeveralTablesTest`, also over an earlier release's doubles.
