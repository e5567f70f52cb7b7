# A query of many branches was refused for memory on an idle cluster

**Found by** a model, testing independently.

**How it showed.** A grouping over 100,000 entities worked on each of 32 forks. Over their glob it ended with "other requests fill this node's memory".

**Cause.** Both clients run 16 branches at once, and one refusal ended the result. The other requests were the query's own.

**Fix.** After such a refusal the client keeps the results that come before the refused branch, closes the later ones, and goes on with a quarter as many at once. Only a branch that is refused alone ends the query.

**Not chosen.** Having queries wait in line at the node. An unfinished result holds its memory until the client reads it, and the client reads only once all 16 have begun, so they would wait for each other. Repeating every `Unavailable` would double the time that a cluster without a majority takes to refuse.

**Cost.** Some branches run more than once. The clients know the refusal by its text, since the nodes of 0.4.0 mark it in no other way. A refusal on a later page of a branch still ends the result.

**Test.** `ExtremeShapesTest.aQueryOfManyBranchesDoesNotCrowdItselfOut`, and Python's `test_heavy_calls.py`.
