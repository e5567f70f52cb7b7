# Many puts never committed beside one writer

**Found by.** A model, testing independently.

**How it showed.** 20,000 puts ended in `Unavailable` while another client added to another prop of one of their entities.

**Cause.** A put writes only what differs, so its commit depended on the whole entity, and was planned again and again.

**Fix.** From the second try on, a put writes all that it is given, and depends only on the entity's header. An `add` beside a put of other props is left to the leader, as beside a `set`.

Many deletes starved in the same way. A leader now overlooks a new value of a prop or content that the commit removes with its entity.

They still starved if the busy entity had over 450 kB of props, which are measured against the limits, so that the commit depended on all of them. A later try now tells the leader how many bytes and props
the limits leave (`Slack`). Newer versions are no conflict while they fit into that, unless the commit depends on their values or tidies their records away.

**Cost.** Such a commit stores values that did not change. 

**Tests.** `RefusalsTest.manyPutsCommitBesideAWriterOfOneOfTheirEntities`, its likes for deletes and for large props, and `aWriterThatGetsInBetweenCannotTakeMeasuredPropsPastTheirLimit`.
