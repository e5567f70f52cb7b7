# An index command that a Bolt driver repeated reported an error

**Found by** a model, reading the code.

**How it showed.** `execute_write` lost the reply to `CREATE INDEX`, ran it again, and was told that the index exists already.

**Cause.** A driver repeats whatever failed before its COMMIT, and the command had acted at once.

**Fix.** In a Bolt transaction the change waits for the commit. A driver does not repeat a commit whose reply is lost. If the edits fail after a command has acted that cannot be repeated, the error is final and says so. At first this waited for `upgrade finish`, needlessly: the node that defers the change also makes it.

**What did not work.** Weighed and not built: accepting a second equal command for a while would also hide a real one's error.

**Cost.** Over Bolt, a rollback now drops the command, its own transaction does not see the index, and "exists already" comes from the commit. The Python and Java clients of 0.4.0 still repeat the command, and nothing in their request tells a repeat from a second command.

**Test.** `test_bolt.py`, `test_an_index_command_whose_reply_is_lost_may_be_repeated` and the next. `IndexUpgradeTest` has the time before `upgrade finish`. `test_an_index_command_whose_reply_is_lost_acts_once[False]` plays a client of 0.4.0, and is expected to fail.
