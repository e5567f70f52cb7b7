# A rebase with nothing to merge was missing from the log

**How it showed.** In one of the first 92 seeds of `SharingTest`, reverting a rebase by its own stamp raised `NotFound`. Every rebase of a fork without changes did the same, and left its log empty although the branch had changed.

**Cause.** The log shows a rebase through the commit of its last merge. A plain merge commits nothing if its source has nothing new. That is so for a fork without changes, and can be for the second merge, which follows commits that came in during the first.

**Fix.** A merge into a rebase's draft always writes its receipt, as a revert or a pick does.

**Cost.** One small commit for such a rebase.

**Test.** `RebaseTest.aRebaseOfAForkWithoutChangesIsACommitToo`.
