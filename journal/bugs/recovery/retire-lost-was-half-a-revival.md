# `retire --lost` let the catalog go on from an old log, and left out most of a revival's steps

**Found by** a model, testing independently, as nine bugs. Another, reading the code, saw their one cause.

**How it showed.** Of three nodes one had been down, one was rolled back and one was lost.

| The group | After the command |
| --- | --- |
| The catalog | Forks, tags and protections were gone although running nodes had them. A revoked token worked. A new fork showed a forgotten fork's records. A branch whose split was forgotten could not be read |
| A shard | Nodes answered differently from their caches. An accepted branch stayed deleted. A fork whose rebase was lost had none of its work. The child of a lost split never got a leader |

**Cause.** The command only quarantined branches and ended the wait. It never looked at the catalog's own group.

**Fix.** It calls the revival; see [the design](../../design/one-way-to-go-on.md). The three other places that find a shard short of commits (`TornCommits`, `ShardMarks`, `LoadDriver`) had partial copies too, and emptied no cache. All now call `Losses`, and `KeptStamps` is out of their reach.

**Cost.** If the catalog waits, every node must answer or be named, in one command. The catalog then has one member for some seconds, and its former members each set a copy of their store aside. All nodes open their connections again.

**A bug of the fix.** If the remaining replicas had missed a split whose child lived on elsewhere, I first refused. The model test met that once in 260 seeds. Run against the old code, my test of that refusal passed: the parent had simply gone on with too wide a range, which a later move would have copied over the child. Now its leader *sheds* those positions by an ordinary split, which also settles its undecided commits first.

**Left.** Both commands still refuse if several splits were missed and only some of the children live on.

**Test.** `OldCatalogTest`, `OldShardTest` and `RollbackModelTest`.
