# A weak read waited for inherited data beyond a cut

**Found by** the test suite.

**How it showed.** The five-node test of Bolt's routing timed out in two of seven runs. In the one that was traced, the pair that had the fork's majority held no replica of the gauge's shard in `main`.

**Cause.** Only a branch's own layer was checked for a cut. Clients were sent to the side where that is fresh, and the read of the inherited layer then waited for its deadline.

**Fix.** It has four parts.

- The node refuses a weak read at once if it reaches no replica of a shard, and the client has said that it has other nodes. The test is in `ReplicaCalls`, where a call has run out of replicas to try. That is after the cache and the image, covers gets, listings, scans and queries alike, and costs a healthy read nothing.
- The clients used to go back to the first node that refused, which here is the one that lacks the data. They now ask each that refused, and last those that said that they lack a replica. Only the last one waits.
- A run can begin well on the fresh side, and fail at its second read. Its repetition is refused there at the first read, or it would do the same again.
- Bolt's nodes serve an old snapshot only to a driver that has used up a table of their own making. So the fresh side refuses with the error that takes it out of the table, and names the other side's nodes as routers.

**What did not work.** Only weighed: refusing before the cache is asked would give an old snapshot where a fresh one exists. Refusing whatever the client has said would make a client of one node fail during a restart that it could have waited for.

**Cost.** Two fields in the protocol, and one in `Deadline`. A weak query on a fork looks through the members of the inherited shards before it pushes work to them. A client of 0.4.1 still waits if it came to the fresh side first.

**Tests.** `InheritedBeyondCutTest`, `CutOffQueryTest.eachNodeThatRefusedIsAskedForAnOldSnapshot`, and on five real nodes `test_a_forks_old_snapshot_is_read_if_its_majority_lacks_what_it_inherits`.
