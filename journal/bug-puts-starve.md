# Many puts never committed beside one writer

**Found by.** A model, testing independently.

**How it showed.** 20,000 puts ended in `Unavailable` while another client added to another prop of one of their entities.

**Cause.** A put writes only what differs, so its commit depended on the whole entity, and was planned again and again.

**Fix.** From the second try on, a put writes all that it is given, and depends only on the entity's header. An `add` beside a put of other props is left to the leader, as beside a `set`.

**Cost.** Such a commit stores values that did not change. 

**Tests.** `RefusalsTest.manyPutsCommitBesideAWriterOfOneOfTheirEntities`.
