# A restore forgot which copies hold a lost history

**Found by** a model, testing independently on real processes. The restored source's sync and the third cluster were found by the model that fixed it, by reading.

**How it showed.** A restored partner merged the mirror into a rescue fork, which lost the rescued commits; the original refused that merge. A restored home merged the rescue without those commits.
It also replaced the mirror that was ahead without `--take-over`, and a third cluster that was sent the rescue merged them away.

**Cause.** Only the source and its direct partner knew what had been given up. The partner kept that under the cluster that sent a copy, and not the one that made its commits.

**Fix.** What a cluster has given up goes wherever its snapshots go (`KnownLosses`). A manifest lists the cluster's own ranges and all that it has heard. A run lists those of its source's predecessors, and of the clusters that made its branch.
A copy is looked up under the cluster that made it, and judged by [the plan that sent it](backup-makes-lost-stamp-trusted.md), so nothing needs to know the copy in advance.

The first version missed the mirrors that a restore turns into branches of the cluster's own: deleted ones, and those backed up by name. Such a branch now keeps what the mirror knew of its stamps.

A restored home also needs the base, which is its own snapshot at the lost stamp. A direct sync now pins that if the partner has forked or merged it, and a backup holds it if a copy of the lost one has come home.
Failing both, the restored home refuses the merge.

**Cost.** A partner keeps a catalog row for each time that its source has stopped. The ranges that a partner's token tells count only for its own copies, or it could make others' mirrors pass for lost.
So a third cluster that gets the rescue and `main` from two partners' tokens learns of the loss only once the rescue's sender has, and has sent it a run of that `main`.
A backup of 0.3.1 has its cluster's own ranges, which are used, but nothing of what it had heard.

**A refusal that this fix brought.** A model that tested it found that a restored branch sends its fork points without a plan. A partner that knows of a loss around such a stamp took it for lost, where 0.3.1 merged.
All that a restore gave a branch is of one history, and its descent says where that ends. Such a stamp now counts as lost only if a lost range has that end too (`LostCopies`).
Sending the backup's own plans was rejected by reading: the restored cluster has no record of them, and would disown the partner's copies.

**What that left.** A parent that was not in the backup by name ends at the fork point, which showed nothing. [Timelines](../../design/timelines.md) have since replaced these ranges. A restored branch keeps its backup's timeline, so `norIsItIfOnlyTheForkWasBackedUp` passes.

**Tests.** `RestoredRescueTest`.
