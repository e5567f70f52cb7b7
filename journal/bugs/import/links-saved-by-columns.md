# Links that were saved by columns joined every source to every target

**Found by** a model, testing independently, on b2a09857.

**How it showed.** `{"source":[...],"target":[...]}` with three links gave nine.

**Cause.** A list of ends stands for several links, and nothing stopped both ends from being lists.

**Fix.** Such a row is refused.

**Cost.** None.

**Test.** `MeantColumnsTest.aTableOfLinksThatWasSavedByColumnsIsRefused`.
