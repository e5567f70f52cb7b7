# Picking a mirror's sync also brings the one before it

**Found by** a model, reading the code.

**How it showed.** A mirror had dropped Monday's snapshot, and kept an older one for a fork. A cherry-pick of Tuesday's sync succeeded from that older base, and so with Monday's changes.

**Cause.** A sync's base was taken to be the nearest snapshot that is kept.

**Fix.** Asking for one sync raises `Expired` unless the snapshot before it is known to be there, by the rule for [a time on a mirror](time-on-mirror-skips-a-sync.md). A watcher still gets both as one change, from the stamp that it has, so its copy is right.

**Cost.** None.

**Test.** `LastCopiesTest.pickingASyncNeverBringsTheOneBeforeItToo`.
