# An export was refused for a branch that the earlier one lacked

**Found by** a model, testing independently on real processes.

**How it showed.** After Monday's export somebody forked a tag, and the nightly backup ran. Past retention, `--since` Monday then failed for all branches, with "no longer kept".

**Cause.** Any pin of a sync or backup made the planner think that Monday's export might have had the fork. It demanded the fork's snapshot at that stamp before it asked the record, which knew better.

**Fix.** A branch that the export left out is sent whole, for as long as the export is kept for any other branch. After `partner forget files` it is refused as before.

**Cost.** None.

**Test.** `SetOrderTest.branchThatAnEarlierExportLackedIsSentWholeAfterRetentionToo`.
