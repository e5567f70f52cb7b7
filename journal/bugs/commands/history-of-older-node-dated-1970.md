# The Python client dated an earlier release's revisions 1970

**Found by** a model, testing independently, when it tested the fix that gave `history` microseconds.

**How it showed.** `Revision.time` was 1970-01-01 on a cluster that was not upgraded yet.

**Cause.** The client read only the new field.

**Fix.** It falls back on the milliseconds.

**Cost.** None.

**Test.** `test_a_revision_from_an_earlier_release_has_its_time`.
