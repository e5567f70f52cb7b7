# Many puts never committed beside one writer

**Found by.** A model, testing independently.

**How it showed.** 20,000 puts ended in `Unavailable` while another client added to another prop of one of their entities.

**Cause.** A put writes only what differs, so its commit depended on the whole entity, and was planned again and again.

**Fix.** From the second try on, a put writes all that it is given, and depends only on the entity's header. An `add` beside a put of other props is left to the leader, as beside a `set`.

Many deletes starved in the same way. A leader now overlooks a new value of a prop or content that the commit removes with its entity.

**Still open** if the busy entity has over 450 kB of props. They are measured against the limits, so the commit depends on all of them. A fix would tell the leader by how much they may have grown.

**Cost.** Such a commit stores values that did not change. 

**Tests.** `RefusalsTest.manyPutsCommitBesideAWriterOfOneOfTheirEntities`, its like for deletes, and the marked `manyPutsCommitBesideAWriterOfAnEntityWithLargeProps`.
