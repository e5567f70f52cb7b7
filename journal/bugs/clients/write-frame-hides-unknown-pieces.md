# `write_frame` hid commits that landed later

**Found by** a model, testing independently.

**How it showed.** With all nodes paused, `write_frame` raised `OutcomeUnknown`, and `resolve()` gave `None`. A second frame was acknowledged. Then the paused node woke, and 8,193 rows went back to the first frame's values.

**Cause.** It raised the first piece's error and dropped those of the others, so the caller could not fence them.

**Fix.** `_bulk.commit_all` waits for every piece. If any is unknown, it raises one `OutcomeUnknown` whose `resolve()` resolves them all, whatever else failed. An interrupt stays an interrupt, with that error as its cause.

**Cost.** A frame with both a refused and an unknown piece now raises `OutcomeUnknown`, with the refusal as its cause.

**Test.** `test_resolving_a_frame_covers_all_its_pieces` and `test_a_refused_piece_does_not_hide_an_unknown_one`.
