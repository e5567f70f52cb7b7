# An import removed old links, and was then refused or interrupted

**Found by** a model, testing independently.

**How it showed.** A corrected table with one row of 17 MiB of props exited with 1 and left two reaches with no link. A row of 50,001 props was refused after 8,913 entities were written.

**Cause.** Only the node checked the limits on props, and removals were written first, because an entity's old props tell which links are its own.

**Fix.** The plan checks the limits, on the props that each entity and link would end with. It writes new entities, then new links, then the changes to links, and last the changes to entities. A reach's new link, its old one and its props change in one commit.

**Cost.** Each written row's props are encoded once more. A correction's commits are sorted by reach, so they span more shards.

**Tried, or weighed and dropped.** With a reach's link written before its prop, an interrupted correction left links that no prop named, and the earlier table no longer removed them. A model found that when it tested the fix.

**Test.** `OtherLinksTest.anInterruptedCorrectionLeavesNoReachWithoutALink`, and the tests of limits in `EveryRowTest`.
