# `history` showed every large file as 61 bytes with one hash

**Found by** a model, testing independently.

**How it showed.** Two versions of 3 and 2 MB had the same size and hash.

**Cause.** Revisions described the note that stands in for the content.

**Fix.** They pass through `Slots.withRealContent`, as diffs do.

**Cost.** None. A commit that writes only chunks of an array is still no revision, as no change of links is; `log --id` lists it.

**Test.** `test_history_has_each_files_own_size_and_hash` in `test_files_beside_others.py`.
