# After a revival, a whole export carries the parent once for each older fork

**Still open. Found by** a model, testing independently. The power failed, one of three nodes came back, and the shards were revived from it with no commit lost.
A whole export of 2,000 entities and 20 unchanged forks grew from 4,001 records to 84,021, and so did the next. No data was wrong.

**Cause.** It came with the fix that [keeps lost commits out of a fork's mirror](bug-sync-after-cold-copy.md). A survivor that restarted without a majority names too old a kept stamp, there 0.
So `LostCommits` covers all that was sent since, for good, and `Planner.doubtIfLost` gives every fork of that time no base.

**What a fix needs.** A restarted survivor must name the stamp up to which it really has all commits. It was found too late to try that. The earlier fix stays, since a wrong mirror is worse than a large export.

**Test.** `RevivedExportTest.fromASurvivorThatRestarted`, marked as expected to fail. There the kept stamp is only a few seconds too old, not 0, so the nodes fail
one second after the export. That early, a survivor that kept running often shows it too. After five seconds such a survivor does not, which the class's other test shows.
