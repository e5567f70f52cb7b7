# A backup's manifest was readable by everyone

Found by a model, testing independently.

**How it showed.** It had mode 644 beside chunks of mode 600.

**Cause.** It was created with the default permissions.

**Fix.** It is created for its owner only.

**Cost.** None.

**Test.** `BackupFolderTest`.
