# Digests, logs and rows need the catalog

**Still open. Found by** a model, testing independently.

**How it shows.** With the catalog's majority down and every shard whole, `rows`, `digest`, `diff`, `log`, `history` and `changes` end in `Unavailable`.

**Cause.** `Snapshots` refreshes the catalog to match names, to see a rebase, and after each page to learn that nothing was pruned or quarantined under it.

**No fix has been attempted.** Simply skipping the last refresh would turn a refusal into a wrong answer, since these reads are exempt from the shards' horizon and the catalog may be alive behind a cut. Each shard would have to say how far it has pruned with every page.

**Test.** `StallsTest.aDigestNeedsNoCatalog`, marked as expected to fail.
