# A frame of links that was written back changed them

**Found by** two models, each testing independently.

**How it showed.** A `lag` of 3 beside one of 0.5 was stored as 3.0. A prop called `props.source` became `source`.

**Cause.** Frames of links were assembled without the notes that frames of entities have. And a column's label depended on the other columns, so it could not be undone.

**Fix.** They go through the same two functions, with a link's ends, type and key for the id. Where pandas has dropped the notes, the stored links are asked. A label gets `props.` by its own name alone.

**Cost.** A frame with keys and whole doubles, and no notes, takes a read before it is written: of its sources' links, or of all links beyond 1,000 sources. The column of a prop called `props.source` is now `props.props.source`.

**Test.** `test_a_frame_of_links_written_back_changes_nothing`.
