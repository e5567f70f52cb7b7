# An accepted fork of a deleted branch could not be backed up

**Who found it.** A model, while it worked on backups.

**How it showed.** After a revival and `--accept-branch '*'`, backups were still refused because of a quarantined branch that had been deleted.

**Cause.** A backup reads a fork's parent at the fork point. A deleted parent cannot be accepted, and only a deleted mirror counted as accepted together with its fork.

**Fix.** That now holds for any deleted branch, also through forks that are deleted themselves.

**Cost.** None.

**Test.** `KeptStampTest.anAcceptedForkOfDeletedBranchesCanBeBackedUp`.
