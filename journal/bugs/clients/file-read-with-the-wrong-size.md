# A large file was read as its note, or cut short, after its props were set

**Found by** a model that tested the code.

**How it showed.** After `SET f = {name: 'x'}`, a file of 3 MiB read as 61 bytes of text. After a program wrote back the props that it had read before the file was replaced, the file ended at its old size. Neither gave an error. Nor did Python's `get(content=True)` on a mirror at a node of 0.5.0, which gave the note.

**Cause.** The prop `~size` alone said that the content lies in chunks, and how long it is.

**Fix.** `SET n = map` and `SET n += map` leave the props of files and stores alone. A read is refused if the size is not that of the top chunk, or is missing beside a link to one. The Python client refuses an old node's note.

**Cost.** None for a sound file, whose top chunk is read anyway.

**Test.** `test_setting_all_props_leaves_a_file_whole`, `test_a_file_cannot_get_another_size_than_its_chunks` and `test_an_old_node_does_not_pass_the_note_off_as_the_file`.
