# A put of empty content kept the old

**Found by.** A model, testing independently.

**How it showed.** Python's `put(id, content=b"")` changed the props and left the content.

**Cause.** On the wire, empty means not given.

**Fix.** The client marks such a put with `Edit.sets_content`. At first it added a `set_content`, which counted towards the limit on edits.

**Cost.** None.

**Tests.** `test_a_put_of_empty_content_replaces_the_old`.
