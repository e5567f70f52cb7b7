# The upgrade left some imports of release 0.1.0 unkept

Found by a model, testing independently.

**How it showed.** An imported entity whose type had been changed was collected once its headwater was deleted. So was an import that added
no link from `root`, or whose links had gone long ago.

**Cause.** The upgrade kept what was created up to the last link that an import makes. Pruning removes both that link and a header's first
version.

**Fix.** It keeps every entity of that release.

**Cost.** Entities that programs made on 0.1.0 are no longer collected until they are released. A folder that 0.2.0 has upgraded is not
marked again, since a missing mark there may be a user's `release`.

**Test.** `OldImportsTest.importsThatLeftNoTraceAreKept`.
