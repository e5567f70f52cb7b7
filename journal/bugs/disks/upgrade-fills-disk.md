# The upgrade filled the disk with props that had been compressed

Found by a model, testing independently. A store of 16 MiB needed 420, and then neither release started.

**Cause.** The new tables compressed no values, and the folder got its new format before anything was checked.

**Fix.** Blocks with a value of 1 KiB or more are deflated if that halves them. For the rest, a dry run finds the room that is needed before the format is raised.

**Cost.** The first start reads the records twice. Large compressible values cost a deflation in each merge and an inflation in each read, which was not measured.

**Test.** `OldStoreTest`, `DataFolderTest.anUpgradeThatIsRefusedLeavesTheOlderFormat`.
