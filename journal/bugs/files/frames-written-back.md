# A frame that was written back undid an append, or made files unreadable

**Found by** a model, testing independently.

**How it showed.** `write_frame` of a frame with one new column put back the `~size` and `~zarr/` values that it had read. `write_links` put old chunks beside the new ones.

**Cause.** Frames show those props and links, and wrote them like any other.

**Fix.** The node leaves hidden columns and chunks out of a frame's rows, and `write_links` leaves out slots. The node refuses the stale links of an older client.

**Cost.** A frame cannot set a prop of one of these names on any entity.

**What else was considered or tried.** Refusing the frame would be safe too, but reading everything and writing it back is the ordinary use of frames.

**Test.** `test_frames_that_are_written_back_leave_them_alone` in `test_files_beside_others.py`, and `BlindWriter`.
