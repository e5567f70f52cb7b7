# A resumed import stored doubles where one run stores integers

**Found by** a model, testing independently.

**How it showed.** The branch held `level` as integers, and a table had a few fractions. After a kill and a second run, 9,859 of 72,000 cells `7` were 7.0.

**Cause.** The second run took the fractions that the first had written for evidence of the branch's type.

**Fix.** Types are read at the stamp where the import [began to write](undo-leaves-the-first-run.md), in every later run and plan.

**Weighed and dropped.** Letting integers outvote fractions fails when the sample holds only the import's own fractions, and would change what single runs store.

**Cost.** None beyond the tag.

**Test.** `ImportBesideOthersTest.aResumedImportChoosesTheTypesThatItBeganWith`.
