# A full backup does not supersede one of a pattern from before a revival

**Found by** a model, testing independently. A backup of `wet-*` was followed by a revival and a full backup. A restore of both was refused, where the first should have been left out.
The message is clear, and the restore works without that folder.

**Cause.** It came with the fix that [keeps a restore to one side of a revival](chain-across-revival.md). `Revivals.covers` wants the later backup to have the earlier one's patterns letter for letter.

**Fix.** A pattern that is some text and a `*` covers every pattern that starts with that text, unless only the latter matches mirrors.

**Cost.** None. Other patterns still have to be equal.

**Test.** `TwoHistoriesTest.fullBackupAfterARevivalSupersedesOneOfAPattern`.
