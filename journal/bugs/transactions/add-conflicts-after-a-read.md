# An add conflicted if any read followed it

**Found by.** A model, testing independently.

**How it showed.** A strong transaction that added to one entity and then read another conflicted with other adds.

**Cause.** To show a transaction its own edits, the gateway read what they depend on, and counted that as the user's read.

**Fix.** Those reads no longer count: where they shape an answer, that answer's own ranges hold them. They are made again if the snapshot moves.

**Cost.** Such a transaction may work out its edits more than once.

**Tests.** `RefusalsTest.anAddThatAReadFollowsDoesNotConflictWithAnother`.
