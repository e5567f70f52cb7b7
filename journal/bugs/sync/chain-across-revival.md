# Backups from both sides of a revival did not restore together

Found by a model, testing independently.

**How it showed.** `restore` of a scenario's backups from before and after `revive` failed on a hash. The later one alone then failed on
that cluster too.

**Cause.** Both had a run of the parent up to the fork point. The runs were equal and their graphs were not, so the restore pooled their
chunks. With runs that differ, it could have picked the lost one.

**Fix.** A manifest lists the stamps that revivals have given up. The command leaves out a backup of such a stamp if a later one was asked
for the same branches, and refuses any other mixture before it loads anything.

**Cost.** Backups of different branches from the two sides of a revival have to be restored apart. Naming the history in every run would
lift that, but each lookup of a base would have to know about it.

**Test.** `TwoHistoriesTest.backupsFromBothSidesOfARevivalAreNeverMixed`.
