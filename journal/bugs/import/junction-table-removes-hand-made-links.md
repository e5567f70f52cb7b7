# `--replace-all` of reaches between junctions removed hand-made links

**Found by** a model, testing independently, on b2a09857.

**How it showed.** A link of the table's type, made with `link`, was removed, though the table has no `key` column.

**Cause.** Such a table gives its links the ids of their reaches as keys. It so counted as keyed, and then any key passes for imported.

**Fix.** Such a link goes only if its key is the id of an entity on the branch.

**Cost.** One more look-up for each link of such a table, when it replaces. The link of a reach that a user has deleted now stays.

**Test.** `DoubtfulLinksTest.replacingAllReachesLeavesALinkThatBearsNoReachsId`.

**Found later** by a model that tested the fix. `--replace-all` keeps the link of a reach whose entity was deleted before. This stayed open: nothing tells that key from a user's, and undoing the fix would remove users' links. `DoubtfulLinksTest.replacingAllReachesRemovesTheLinkOfADeletedOne` was expected to fail.

**Closed** by [storing the tables that list a link](../../design/link-origins.md). Tests: `OwnLinksTest.replacingAllReachesRemovesTheLinkOfADeletedOne` and `DoubtfulLinksTest.replacingAllReachesLeavesALinkWithoutAnOriginToTheUser`.
