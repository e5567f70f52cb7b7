# A transaction's first 5,000 chunks counted as two edits each

**Found by** a model, testing independently.

**How it showed.** 4,000 chunks and 94,000 other edits were refused.

**Cause.** A chunk that travels in its transaction takes a `put` and a slot.

**Fix.** The node and the client do not count up to 5,000 such puts.

**Cost.** A transaction may have 105,000 steps.

**What else was considered or tried.** One edit that carries the bytes would be neater, but is a new message that older nodes refuse.

**Test.** `test_a_chunk_counts_as_one_edit` in `test_files_beside_others.py`.
