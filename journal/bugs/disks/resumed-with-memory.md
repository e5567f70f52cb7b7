# A machine that resumes with its memory can lose a commit

**Still open. Found by** a model, reading the code.

**How it shows.** A and B hold a commit that C lacks. A goes back to a snapshot with its memory while B is silent. A and C go on without the commit.

**Cause.** The tally in memory, which exposes every other rollback, goes back too.

**Why there is no fix.** A and C are in exactly the state of a run in which A was only paused and B died before the commit. They must go on in that run. Only something outside the machine can tell the two apart, such as a hypervisor's generation id. That was not tried, for lack of a hypervisor to test it on. The simulation cannot copy a process, so the test restarts A under a whole seal.

**Test.** `UnseenRollbacksTest.aCommitOutlastsARollbackUnderAWholeSealWhileItsOtherHolderIsSilent`, marked as expected to fail.
