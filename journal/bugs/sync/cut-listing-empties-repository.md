# An S3 reply that is cut short makes `--keep` delete the chunks of listed backups

**Found by** a model, testing independently.

**How it showed.** A proxy closed one connection after the status line. `backup --keep 30d` exited with 0, all backups were still listed, and their chunks were gone.

**Cause.** The JDK reads a reply without a length up to the end of the connection, so this one had an empty body, which the SDK parsed as an empty listing. Every old folder of chunks that this one listing did not name counted as abandoned.

**Fix.** A listing without `IsTruncated`, and an object with neither a length nor a chunked body, are asked for again. Apart from that, a folder is abandoned only if two listings lack its index, and both show the newest backup.

**Cost.** One more listing. A server that sends objects with no length at all is refused.

**Test.** `RepositoryFaultsTest.aListingThatComesBackEmptyRemovesNothing`, `CutRepliesTest.aListingIsAskedForAgain`, `CutRepliesTest.anObjectIsAskedForAgain`.
