# A put of empty content kept the old

**Found by.** A model, testing independently.

**How it showed.** Python's `put(id, content=b"")` changed the props and left the content.

**Cause.** On the wire, empty means not given.

**Fix.** The client follows such a put with `set_content`, as the command does.

**Cost.** It counts as two edits.

**Tests.** `test_a_put_of_empty_content_replaces_the_old`.
