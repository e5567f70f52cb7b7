# A snapshot from the last moment of a rebase showed the wrong branch

**How it showed.** In one of the first 92 seeds of `SharingTest`, a mirror at some stamp lacked a dam that its source's name showed at that stamp. A backup, digest, fork or tag could disagree with a later read of its own stamp in the same way.
No commit was lost, and the next sync or backup brought the new branch.

**Cause.** A rebase seals the old branch, chooses the stamp of the handover, and then writes the swap to the catalog. The seal stops reads, but not barriers. So between the last two steps a barrier could close a later stamp on the old branch.

**Fix.** The catalog change that freezes the old branch also stores that a handover is under way. A fork or tag above that stamp is `Unavailable`, which clients repeat. A snapshot for a long job waits for the outcome, and then takes the branch that has the name at its stamp.
Refusing those too was simpler, but while 3,000 scenarios are rebased one of them is nearly always frozen, so no sync of them all would have begun.

**Cost.** Taking such a snapshot asks the catalog once more. If a rebase's node dies during the freeze, forks and snapshots of that branch wait for the thaw, as its commits did already.

**Test.** `HandoverTest`. Without the fix its three tests fail in 6, 3 and 4 of 6 seeds.
