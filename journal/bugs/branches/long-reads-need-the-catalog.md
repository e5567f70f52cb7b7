# Digests, logs and rows needed the catalog

**Found by** a model, testing independently.

**How it showed.** With the catalog's majority down and every shard whole, `rows`, `digest`, `diff`, `log`, `history` and `changes` ended in `Unavailable`.

**Cause.** `Snapshots` refreshes the catalog to match names, to see a rebase, and after each page to learn that nothing was pruned under it. The log refreshed it for its authors' names.

**Fix.** A shard already logs the version of the catalog by which it prunes, and hears of a deletion or a rebase before that is acknowledged. So a node that does not hear the catalog asks the leaders of the branch and its ancestors instead (`ShardWitnesses`). Its own copy will do if they prove that they lead, the branch takes commits there, and none has removed anything by a later version. The log asks the catalog only if that is in reach, or an author is unknown. Merges, syncs and backups still need the catalog.

**Still open, with no fix.** No shard hears of a new fork, of a sync that replaces a mirror, or of a new token. The catalog may be making those behind a cut, so a glob, a mirror and `log --author` are still refused.

**What did not work.** Simply skipping the refresh was ruled out. These reads are exempt from the shards' horizon, so a refusal would have become a wrong answer.

**Cost.** Nothing while the catalog is in reach. Without it, each page asks every shard of those layers. Leaders of release 0.4.0 do not vouch.

**Test.** `ReadsWithoutCatalogTest`, whose test of a glob is marked as expected to fail.
