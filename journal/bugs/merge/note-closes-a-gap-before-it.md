# A merge left out an author, and called the list whole

**Found by** a model, testing independently on real processes.

**How it showed.** Olga's commit on a study was past retention. Carl forked the study, merged its later commits, and merged his fork into `main`. The authors were Carl alone, and not partial.

**Cause.** Any note of a whole merge from a branch closed any gap in that branch's log. But a note names only the authors since its base.

**Fix.** A note stores the stamp that it begins at. A gap is a range of stamps, and is closed only if notes cover it. Notes of 0.6.0 have no such stamp, so they add names and close nothing.

**Test.** `ReviewTest.aNoteDoesNotStandInForCommitsFromBeforeItsBase`.
