# `--keep` removes the last sound chain when the newer one is damaged

**Found by** a model, testing independently.

**How it showed.** One bit was flipped in the newest full backup. The next `backup --keep` went on from it and removed the older chain, and nothing restored.

**Cause.** A chain counted as whole if its chunks had the right sizes.

**Fix.** Before any backup goes, all of the last chain is read back. If that finds damage, the command makes a full backup, reads that back, and only then removes.

**Cost.** The command reads one whole chain each time a chain expires, and the nodes do not help with that. At 1 GB/s, 30 TB would take eight hours, in which the same timer makes no backup. Reading the chain at every backup was rejected for that reason, so between expiries only `backup verify` finds a flipped bit.

**Test.** `RepositoryFaultsTest.aSoundChainStaysWhileTheNewerOneIsDamaged`.
