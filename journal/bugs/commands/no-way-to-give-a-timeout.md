# Errors advise a longer timeout, which commands could not be given

**Found by** a model, reading the output of a failed test.

**How it showed.** `put` ended with "try again later, or allow a longer timeout". Only `query` and `shell` had such an option.

**Cause.** The message is the Java client's, and the nodes have two like it. The command line always used the client's default of 10 s.

**Fix.** `--timeout` moved to the options that name the cluster, so every command that talks to one has it. For a query it keeps its meaning and its default, and a short one does not shorten the calls around the query. Rewording the message would have left the users of a slow cluster with no remedy.

**Test.** `CommandTimeoutTest`.
