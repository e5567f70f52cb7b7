# A `SET` that changed nothing did not count as a write

**Found by** a model, testing independently.

**How it showed.** Unlinked entities got `SET n += {}`, the label that they had, or null for a prop that their link lacked. The collector took them within retention.

**Cause.** Each returned early, so no edit was sent.

**Fix.** They note an empty change of the node, or of both ends, which is sent as a `set` without props.

**Cost.** Such a query now commits, and each node counts as an edit.

**Test.** `UnchangedEditsTest.soDoesAQueryThatChangesNothing`.
