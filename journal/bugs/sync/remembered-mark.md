# A gateway trusted a mark that the shard had lost

**Found by** a model, by reading, and then shown in the simulation. That cannot copy a process, so the test lets the gateway and the catalog run on while another node's disk is put back.

**How it showed.** A partner with more nodes than replicas was resumed with its memory. The gateway and the catalog were from after a sync, and a shard from before it. Gets, scans, index searches and digests of the mirror and its forks lacked that sync's records, and a fork could create an entity that it inherited.

**Cause.** The [earlier fix](mirror-read-before-its-check.md) asked each shard for its mark once, and remembered the answer for the clock's era. A resume with memory begins no era.

**Fix.** Each answer about a mirror's layer, to a scan or to a search of an index, carries the mark of the replica that gave it, and is judged by that mark alone (`MirrorChecks.checkAnswer`). Point reads and images are not used for mirrors. What a lane remembers now only spares it calls before a read, and refreshes of the catalog.

| Option that was not built | Why |
| --- | --- |
| The request carries the mark, and the replica refuses | The gateway would still have to tell a lagging follower from a loss, and a mark from after a loss from one before it. Both need the replica's mark |
| Forget the marks after a pause | A resumed machine need not notice one |

**Cost.** Twelve bytes in such an answer, and no further call. A follower that has not applied the newest mark yet costs its reader a call to the leader.

**Test.** `MirrorChecksTest.aGatewayDoesNotTrustAMarkThatItRemembers`. Without the fix, all eight kinds of use were served.
