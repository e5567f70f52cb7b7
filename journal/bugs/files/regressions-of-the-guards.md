# Two fixes for files broke plain programs, and one gap stays

**Found by** a model that tested those fixes independently. No release had the first two.

**A file that was closed in a handler vanished.** `except StopIteration: file.close()` returned normally and stored nothing. The fix for interrupted writes drops a file that is closed during an exception, and Python does not say whether that exception is passing or has been caught.
The end of an iterator or generator now commits. Any other exception is raised again by `close`: in a `finally` that changes nothing, and in a handler the program cannot go on as if the file were there. Telling the two apart by the caller's bytecode was rejected as too fragile.

**Deleting in rounds never ended.** `MATCH (n) WITH n LIMIT 100 DETACH DELETE n`, repeated until it finds nothing, met the same chunks for ever, since `DELETE` passed over them. A `DELETE` that meets no other entity now deletes them, and the commit is refused by name if a file still has them.
Always refusing would have failed a plain second "delete all". A loop that deletes links in rounds can still meet the same links to chunks.

**Partly open: old props beside an append.** A transaction that appends to a store, and then writes back the props that it read before, undoes the append. The guard exempts every entity whose chunks the commit edits, since clients of 0.6.0 write metadata by plain edits. Only the client knows which edits are the store's own, so Python's now refuses such a `set` or `put` after it has written the store, unless the values are the present ones. Older clients still pass, and so does a `set` that comes before the store's write.

**Test.** `test_a_file_that_is_closed_in_a_handler_is_stored_or_raises` came with its fix. `WholeFilesTest.aQueryThatDeletesInRoundsComesToAnEnd` failed before. So did the first form of `test_old_props_that_are_written_back_beside_an_append_do_not_undo_it`; the test after it has the other order, and is expected to fail.
