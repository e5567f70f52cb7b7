# A catalog over the new limit refused rebases and large merges

**Found by** a model, testing the catalog's new limit independently, before its release.

**How it showed.** A cluster of 0.6.0 with 15,000 forks on 256 MiB was upgraded. Every rebase and every large merge then failed with "the catalog is full", though a quarter of the limit was stored.

**Cause.** `Draft` took every new row without a name for an arriving mirror, and judged it with the reserve for backups. A rebase's draft and a merge's spool are such rows, but one replaces a branch and the other goes again.

**Fix.** `Draft` decides by the row's `BranchStatus.Kind`, in a switch that a new kind must extend. Drafts and spools are judged by what is stored.

**Cost.** The rows that rebases leave until a retention has passed can use up room that was reserved for backups, at 0.6 KB each.

**Test.** `FullCatalogTest.anOverfullCatalogStillRebasesAndMergesInPieces`.
