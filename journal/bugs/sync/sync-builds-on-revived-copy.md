# After a revival on a partner, syncs built on a copy that had lost records

**Found by** a model, testing independently. A hidden copy of `main` lost a sync in a revival. With every mirror deleted, as the manual said, new syncs exited with 0 and published wrong mirrors.

**Cause.** The catalog went on listing the copy's stamps and the receipts of unfinished runs, and no command deletes a hidden copy.

**Fix.** A revival marks each copy that was published after the kept stamp, and those that stand on one, as incomplete. No sync builds on these, and the next one replaces the mirror. Unfinished runs on the shard start again.

**Cost.** Such a branch travels whole, also where the survivor had all of it but could not show that. Until then the mirror can be read as it is, since it may be the only copy.

**Test.** `RevivedPartnerTest`.
