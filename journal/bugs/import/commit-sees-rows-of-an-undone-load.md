# A large commit was acknowledged on rows of a load that was abandoned

**Found by** a model, testing independently on real processes of 0.6.0.

**How it showed.** Commits of 5,000 edits set a prop of a row that an open load had stored, while `import --abandon` ran. Some were acknowledged. The entity never existed, and `check` found its prop.

**Cause.** A large commit looks its entities up ahead, and gives way meanwhile. It found the load's hidden rows. The undoing was applied in one of the pauses, and erases by range, which no watcher hears of. The hold was gone by the time the commit was admitted, on the old answers.

**Fix.** `ExistencePrecheck` looks again if `Replica.restores` has changed, which it does whenever a load ends. The three other watchers already did.

**Not taken.** Checking the hold before looking ahead would close the case that was found, but not one in which a whole load opens and ends within the pauses.

**What failed.** A test whose commit set props on all 2,000 loaded rows never showed it: one look-up after the undoing is enough to refuse the commit. It needs one loaded row first and many creations after it, and a slow node, so that the undoing falls into a pause.

**Cost.** None.

**Test.** `BesideLoadTest`. It failed on 5 of 8 seeds before the fix.
