# A backup makes a lost stamp trusted again

**Still open. No fix has been tried, for lack of time. Found by** a model, testing independently on real processes.

**How it showed.** After a return to a cold copy, home backed up a fork of the rescued study. The rescue's merge then left the lost commits out, and a plain sync left the mirror wrong. A tag at the lost stamp did that to the sync too.

**Cause, by reading.** `SentLog` keeps the stops of all runs in one set. The backup has a run that stops at the lost stamp, which then counts as sent by this history.

**What to try.** Leave the stops of copies out of the record. For the tag, a mirror's last stamp must also be that of a plan, and not just any stop.

**Test.** `LostStampTest.rescueRestoresLostCommitsAfterABackup`, marked as expected to fail. The same steps pass without the backup. The tag and the take-over have no test.
