# Merges on a partner were refused for want of a third branch's snapshot

**Found by** the twin histories: about a third of those with a partner had such a refusal. **One case is still open.**

**Cause.** If two branches have both merged a third, that snapshot is their base. A backup carried it, but a sync carried only the branches that it named and their fork points. A mirror also forgot the merged stamps that it did get, after retention.

**Fix.** A sync or export sends each merged snapshot that two of the partner's branches hold (`SharedBases`). Its runs list them, and the partner keeps what is listed (`KeptBases`). What one branch alone has merged stays at home, or every sync of `main` would send all its scenarios.

**Cost.** The partner stores those snapshots, and sees values in them that lost a conflict. A base below all stamps that the partner can build on travels as a whole state, and so does the first one that a study's incremental export brings home.
Each chunk lists its run's bases, at about 30 bytes each. Exports now stop at merged stamps, as syncs did. I did not measure any of this.

**Forks that follow their parents.** A partner also lacked the fork point of a fork that was first synced later. A direct sync stopped there, but the partner forgot that stamp after its retention, and an export did not stop at all.
Both now stop at the fork points of live forks, and list those whose forks the partner lacks. Partners of every release that keeps listed bases keep these.

So a partner stores the versions that the source keeps for those forks, and an export now holds the parent's state at each fork point, with values that were removed since. Each such stamp adds some 30 bytes to a chunk.
A partner that relays the mirror passes the listed stamps on. One that is listed only after the next cluster has passed it, as right after the upgrade, can cost a whole state once. A flag on the listed base would prevent that, but an older partner would then not recognise the base, and drop what a later export builds on.

**Still open.** A fork that is made at a stamp which its parent's mirror has already passed travels as a difference from a later stamp, so the fork point is on no partner. A layer cannot be built on a later stamp than its own,
so sending it would often take the parent's whole state, which `SyncTest.forkFromBeforeTheLastSyncTravelsAsADifference` forbids. A partner's backup also lacks such a fork point where only a hidden copy has it.

Three ways out were weighed later, and none was built:

- Sending the fork point on top of an earlier stamp costs nothing more. But both sides mostly have such a stamp only within retention, when a direct sync has stopped at the fork point anyway.
- Sending it once the partner has forked that mirror would end the refusal after one more sync. That sync would carry the parent's whole state unasked, also for a study that is never merged there.
- A layer that undoes the later stamp's changes would be small. Its versions would have false stamps, which merges read, so a refusal could become a wrong answer.

**Tests.** `MergeBaseKeepingTest`. `soDoesOneThatWasMadeAtAStampWhichTheMirrorHadPassed` is marked as expected to fail.
