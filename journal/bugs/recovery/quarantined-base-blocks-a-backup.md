# A quarantined branch held up the backup of a whole one

**Found by** a model, testing independently.

**How it showed.** `main` had been merged into a fork after its kept stamp. The fork then had the only whole copy of the lost commits, but its backup was refused because `main` was quarantined.

**Cause.** A backup takes the bases of its branches' merges along. It left out those that a quarantine hides only if their branch was deleted.

**Fix.** It leaves out every base that a quarantine hides.

**Cost.** Such a backup lacks the base of that merge.

**Test.** `QuarantinedBaseTest`.
