# A partner merged lost commits away if no named mirror had them

**Found by** a model, testing independently.

**How it showed.** The lost commits were in a scenario's hidden parent, or in a mirror that the partner had deleted. A merge of `origin/main` into the rescue fork removed them without a conflict.

**Cause.** The partner learnt of a loss only from a take-over, and only about the mirror that was taken over. These syncs needed none.

**Fix.** Every run names the ranges that its source has given up. The partner compares them with the last stamps of all its mirrors, deleted ones too.

**Cost.** Up to 32 ranges in each run, one for each time that the source has stopped. The partner lists its copies once for each batch of such runs.

**Test.** `AfterRecoveryTest.lostCommitsInADeletedMirrorOrAHiddenCopyAreNotMergedAway`.
