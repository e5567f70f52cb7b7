# A weak query that scans hung on a node that was cut off

**Found by** a model, testing independently.

**How it showed.** After one scan and one commit, every later scan there ran into its timeout, though `scan()` worked.

**Cause.** Bringing the kept table up to date asked the leader and the catalog, with the job's ten minutes as the deadline. The gateway waits for as long as a job is at work.

**Fix.** Each call of `ViewScanner` has 2 s, after which the gateway scans in the ordinary way. A node that does not hear the catalog makes the table anew from its replicas.

**Cost.** A query may lose 2 s early in a cut. A shard that takes longer than that for a page sends its query the slow way.

**Test.** `CutOffQueriesTest`.
