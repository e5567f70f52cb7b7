# With a locale that the machine lacks, arguments were garbled

**Found by** a model, testing independently.

**How it showed.** `put Mühle` and `put Möhle` wrote one entity.

**Cause.** The launcher chose UTF-8 only for a locale named C or POSIX. With a missing one Java decodes as ASCII, and replaces the rest.

**Fix.** The launcher asks `locale charmap`. An argument that still has a replacement character is refused.

**Cost.** One more small process at each start. An id that the bug has garbled can only be reached through a client.

**Test.** `ArchiveIT`, and `FileCommandsTest.badUsageExitsWithTwo`.
