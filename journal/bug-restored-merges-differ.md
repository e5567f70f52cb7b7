# Two kinds of merge differ after a restore

Found by the model that wrote `RoundTripTest`. The first kind is fixed, and the second is still open.

**Old remains.** An id was collected, and its remains were pruned between two backups of a chain. Later both sides created that id again. The restored cluster still had the remains, took them for the base, and
missed a conflict. The cause was in the merge: see [ids that are used again](bug-reused-ids-in-merges.md).

**Bases that nothing pins.** A partner's study has merged a scenario, which was then deleted unmerged. The base is the scenario's fork
point, which the original has for one more retention, or for as long as some mirror has it. No backup holds it, so the restored cluster
refuses the merge and names the base. Backing up every deleted branch that was synced would cover the first case, but such a branch can be
erased while the backup runs, which would then fail. A better way is for a study's sync to carry the bases of its merges.

**What the round trip allows.** It compares all merges, also after increments of histories with garbage. With the exclusions simply removed, 9 of 600 seeds differed. Those that I traced were of two kinds, in which the heir has a conflict more:

- It has garbage that the original has pruned, and that conflicts as it did there before. An increment holds only changes, and pruning is none.
- The base is a copy of one of its own snapshots that no backup held. It cannot tell who removed an entity since, and says `deleted or collected`. The original says the same once its horizon has passed that stamp.

The test allows these. It once allowed the heir a conflict fewer too, where the original reported [a deletion that nobody made](bug-study-meets-pruned-remains.md). It also allows a refusal for a missing base where a mirror takes part.

**Tests.** `RoundTripTest` and `RestoredMergesTest`.
