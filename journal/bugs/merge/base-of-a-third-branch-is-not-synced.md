# Merges on a partner were refused for want of a third branch's snapshot

**Found by** the twin histories: about a third of those with a partner had such a refusal. **One case is still open.**

**Cause.** If two branches have both merged a third, that snapshot is their base. A backup carried it, but a sync carried only the branches that it named and their fork points. A mirror also forgot the merged stamps that it did get, after retention.

**Fix.** A sync or export sends each merged snapshot that two of the partner's branches hold (`SharedBases`). Its runs list them, and the partner keeps what is listed (`KeptBases`). What one branch alone has merged stays at home, or every sync of `main` would send all its scenarios.

**Cost.** The partner stores those snapshots, and sees values in them that lost a conflict. A base below all stamps that the partner can build on travels as a whole state, and so does the first one that a study's incremental export brings home.
Each chunk lists its run's bases, at about 30 bytes each. Exports now stop at merged stamps, as syncs did. I did not measure any of this.

**Still open.** A fork that is first sent after its parent's mirror has passed the fork point travels as a difference from a later stamp, so the fork point is on no partner. A layer cannot be built on a later stamp than its own,
so sending it would often take the parent's whole state, which `SyncTest.forkFromBeforeTheLastSyncTravelsAsADifference` forbids. A partner's backup also lacks such a fork point where only a hidden copy has it.

Three ways out were weighed later, and none was built:

- Sending the fork point on top of an earlier stamp costs nothing more. But both sides mostly have such a stamp only within retention, when a direct sync has stopped at the fork point anyway.
- Sending it once the partner has forked that mirror would end the refusal after one more sync. That sync would carry the parent's whole state unasked, also for a study that is never merged there.
- A layer that undoes the later stamp's changes would be small. Its versions would have false stamps, which merges read, so a refusal could become a wrong answer.

**A fix that was built and taken back.** Syncs and exports stopped at the fork points of all live forks, and listed them so that the partner kept them. That passed the marked test, and one in which a fork followed its parent after three retentions.
But a model that tried to break it found that every incremental export of such a mirror by a relay then held the whole state: 6,004 records for one change. A relay keeps no record of the bases that its exports have sent. Exports also began to hold past states, which the manual says they do not. Both hit plain use, so the rare refusal stays.

**Tests.** `MergeBaseKeepingTest`. `forkThatTheMirrorOfItsParentHasPassedMergesWithThatMirror` is marked as expected to fail.
