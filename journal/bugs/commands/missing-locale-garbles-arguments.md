# With a locale that the machine lacks, arguments were garbled

**Found by** a model, testing independently.

**How it showed.** `put Mühle` and `put Möhle` wrote one entity.

**Cause.** The launcher chose UTF-8 only for a locale named C or POSIX. With a missing one Java decodes as ASCII, and replaces the rest.

**Fix.** The launcher asks `locale charmap`. An argument with a replacement character is refused, unless the process was given it in valid UTF-8.

**Cost.** One more small process at each start.

**Tried, or weighed and dropped.** Refusing every replacement character put the ids that the bug had made out of reach, as a model found when it tested the fix.

**Test.** `ArchiveIT`.
