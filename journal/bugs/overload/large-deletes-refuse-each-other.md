# Large deletes of unrelated entities refused each other

**Found by.** A model, testing independently.

**How it showed.** Of six at once, three ended in `Unavailable`.

**Cause.** A staged commit ended every other open stage of its layer.

**Fix.** It ends only those that guard an entity which it writes. The collector's stages, and those with over 10,000 guards, still end.

**Cost.** A seek for each guard, when two stages meet.

**Tests.** `LargeDeletesTest.deletesOfUnrelatedHubsAllCommit`.
