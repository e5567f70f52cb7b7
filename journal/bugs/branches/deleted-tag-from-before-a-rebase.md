# An open transaction lost its snapshot with a tag from before a rebase

**Found by** a model, testing independently.

**How it showed.** A fork was tagged and rebased, and retention passed. A transaction was reading at the tag when somebody deleted it. Its next read raised `Expired`.

**Cause.** A deleted tag lingers for open transactions, and pruning heeds that. But the replaced branch as a whole was kept only for the tags that exist.

**Fix.** A lingering tag also keeps its branch from being erased, unless that is purged, and readers go by the same rule.

**Cost.** The replaced branch is erased a round of the collector later.

**Test.** `RebasedNameTest.anOpenTransactionOutlastsTheLastTagFromBeforeTheRebase`.
