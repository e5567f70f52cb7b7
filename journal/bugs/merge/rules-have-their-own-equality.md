# Rules compared rows and links otherwise than the guide says

**Found by** a model, testing independently on real processes.

**How it showed.** A merge added the row `[2, 1, 3]`, because the target had `[3, 1, 2]`. Another was refused for turning an old duplicate from 1 into 1.0. A third added a link on a cycle, beside an old link with the same ends.

**Cause.** `ResultRow` sorted every list and hashed numbers by their text. `CycleSearch` left out the link's key.

**Fix.** Values are equal as `=` has it, and a link is new if its key is. Only a list that the query collects has no order, which is read from its syntax, at first [too narrowly](rule-refuses-a-collected-list.md).

**What failed.** The first fix kept the order of all lists of plain values. But the outcome's entities are met in another order than stored ones, so `collect(g.n)` made an old violation look new.

**Tests.** `RulesTest.rowsAreComparedAsCypherComparesThem` and `aNewLinkBesideOneOnACycleIsRefused`. The model of that class had the same exception for parallel links, and has lost it.
