# A rebase missed a conflict with the parent's newer remains

**Found by** a model, testing a fix independently. It was in no release.

**How it showed.** A fork and its parent each made an entity under one collected id, and the parent collected its own. The rebase reported no conflict, and later merges overwrote a third branch that still had the parent's entity.

**Cause.** [`RemainsUnseenByReplay`](remains-pass-for-live-records.md) set aside all remains of the id. I had wrongly taken a conflict with garbage for needless.

**Fix.** It sets none aside if the target has other remains than the base. Nothing else was tried.

**Cost.** None.

**Test.** `ReplaysOverRemainsTest.rebaseHeedsANamesakeThatTheParentHasMadeAndCollectedSince`.
