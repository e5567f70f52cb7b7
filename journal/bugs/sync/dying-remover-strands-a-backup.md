# A `--keep` that dies in a race removes the base of a backup that succeeded

**Found by** a model, testing independently.

**How it showed.** One command went on from a chain that another was removing. The first succeeded, the second was killed, and a restore lacked the first one's commits.

**Cause.** The remover deleted the full backup's index, looked whether the chain had grown, and would have put the index back from memory.

**Fix.** The remover first stores `chains/ID/closed`, then lists, and deletes only if the chain has not grown, newest backup first. A backup looks for that mark after it has stored its index, and fails if it is there. Two designs failed on paper. Taking the mark back lets one remover undo another's. Having the failed backup delete its own index can strand a third that has gone on from it. Two removers might also each rely on the chain that the other removes, so each checks that the one it keeps is not closed.

**Cost.** A new kind of small object, which release 0.4.0 ignores. A command of that release is therefore not protected in this race.

**Test.** `RepositoryFaultsTest.aBackupThatRacesADyingRemoverFailsOrRestores`.
