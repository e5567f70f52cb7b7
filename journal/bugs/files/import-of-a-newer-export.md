# An import of a newer export left a file unreadable in both versions

**Found by** a model, testing independently.

**How it showed.** `import --update` ended with 0, and the file raised `NotFound`. `--replace --add` of Parquet did the same, and `--replace-all` of an unrelated table advised removing a link inside a file.

**Cause.** The importer took slots for links of a table. It added the new one beside the old, and wrote `~size` and `~hash` in another commit.

**Fix.** `SlotPlanner` takes an entity's hidden props and slots out of the tables, and replaces them in one commit after all chunks are there. A row that has the props without the links is refused before anything is written. No table owns a slot, and no chunk is deleted. A new store gets its metadata last, since missing chunks read as fill values.

**Cost.** A store of over 99,000 chunks cannot be replaced, since that is more than a commit holds. The importer of 0.6.0 is refused where it would have damaged a file.

**What else was considered or tried.** Letting a plain link replace what its slot held would have needed no change in the importer. But the props and the slots would still arrive in different commits, and a stale frame of links would silently bring old chunks back. Sending only the slots that differ would lift the limit, but rests on what was read, and another writer may come between.

**Test.** `test_an_import_replaces_them_whole` and `test_a_table_that_replaces_all_leaves_them_alone` in `test_files_beside_others.py`.
