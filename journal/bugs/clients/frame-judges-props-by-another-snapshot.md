# A frame was refused for a prop that its own snapshot had

**Found by** a model, testing independently.

**How it showed.** `entities_frame(props=)` raised "nothing on the branch has a prop" at a tag after the prop had been removed in the present, and for a prop that the transaction itself had just set.

**Cause.** To spare the caller conflicts, the search for the name ran in a weak transaction of its own, at the present.

**Fix.** If that search finds nothing, the caller's transaction searches too. So a refusal always rests on the caller's snapshot and edits. A name that was found elsewhere still gives an empty column, which is true of any snapshot.

**Cost.** A misspelt name is searched for twice, and the second search is a read of the caller's, with which a commit may conflict.

**Test.** `test_a_prop_counts_if_the_transactions_own_snapshot_has_it`.
