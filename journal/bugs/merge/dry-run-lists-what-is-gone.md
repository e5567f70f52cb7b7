# A dry run listed an entity that was gone

**Found by** CI, in `CostTest.passWithoutAMarkMissesNothing` on seed 4, once other changes had shifted its timing.

**Cause.** Pruning had left only the trace of a commit under the id in a fork. The mark counts any record as written, and the parent had an unreachable entity with that id. A sweep reads its suspects, but the dry run did not.

**Fix.** The dry run lists only suspects that exist.

**Cost.** One read of a header for each suspect.

**Test.** `SharedEntitiesTest.dryRunListsNoEntityOfWhichOnlyATraceIsLeft`.
