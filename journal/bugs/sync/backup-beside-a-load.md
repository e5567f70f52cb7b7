# Beside a load, backups hung, had too low a stamp, or left out a tag

**Found by** a model, testing independently, in three forms.

**How it showed.** While `main` was loaded, the first backup was listed under the load's start, and each further one repeated its plan for ever. A backup whose only branch was loading hung too. A tag that was made on the loading branch was missing from the backup, without a word.

**Cause.** A backup takes a loading branch as it was before the load. Its own stamp was then worked out from its branches, in two places: as the first one's, and as the highest. A flag gave up the lowering if no other branch could supply a new stamp. A tag could lie above the load, where a fork could not.

**Fix.** The barrier's stamp travels with the branches, as `Goals`, and the flag is gone. A tag above an undecided load is refused by the check that refuses such a fork. If a node of 0.6.0 has made one, the backup is refused and names the branch.

A second tester found that the fix had made a backup with no chunk at all possible, on which `backup --repo` threw. The repository now takes it; `RepositoryFaultsTest.backupsGoOnWhileTheOnlyBranchIsBeingLoaded` failed before.

**Cost.** `tag create` on a loading branch now fails with `Unavailable`, unless it names an earlier stamp. Such a tag had shown rows that were not there when it was made.

**Test.** Three cases of `BesideALoadTest`, which all failed before the fix. The refusal over a tag of 0.6.0 has no test.
