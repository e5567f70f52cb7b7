# A deleted node's variable acted on its successor

**Found by** a model, testing independently.

**How it showed.** A query that replaced a weir by a dam under the same id, once for each of its links, lost all links but the last.

**Cause.** A node was only its id, so the second `DETACH DELETE old` deleted the dam. A relationship was only its four names, with the same effect.

**Fix.** Both values carry a *life*: how many of that name the query deleted before. They are different values, with separate changes, and only a look-up by id goes to the latest.

**What did not work.** A life that equality ignores was the smaller change, but `old <> new` and `DISTINCT` would have stayed wrong.

**Cost.** Each replacement counts toward the 100,000 changes of a query.

**Test.** `NamesTest.theVariableOfWhatWasDeletedDoesNotStandForItsSuccessor`.
