# Rows after a gzip member were dropped

**Found by** a model, testing independently.

**How it showed.** A file with plain rows appended, or a damaged second member, loaded in part with exit code 0.

**Cause.** The JDK's `GZIPInputStream` takes any unreadable later header for the end.

**Fix.** Commons Compress reads the file, member by member, and refuses that. Only zeros may follow.

**Cost.** One more library.

**Test.** `EveryRowTest.whatFollowsAGzipMemberIsAnotherOrIsRefused`.
