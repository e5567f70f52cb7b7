# One file's keys, or an empty part, made an import remove links that were not its own

**Found by** a model, testing independently.

**How it showed.** With a keyed file beside a keyless one, or a part that had only a header, `--replace` removed links that users had made. An empty part also removed imported links of the default type, and a file of no bytes under `--replace-all` removed them all.

**Cause.** Whether rows have keys was one flag for the command, and a file's columns were learned from its rows, so one without rows looked like a keyed table of the default type.

**Fix.** Keys count for each link type, and only if all files of that type have them. A file without rows is known by its header, and one without a header says nothing. `--replace-all` refuses links that have no header at all.

**Cost.** None.

**Test.** `OtherLinksTest`, the tests of keys and of empty parts.
