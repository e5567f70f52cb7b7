# A reset after a revival left wrong incoming links

**Found by** a model, testing independently.

**How it showed.** A branch with half a commit was accepted, and reset to its kept stamp. The digest was right, but `links_to` gave links that did not exist and missed others.

**Cause.** A reset compared outgoing records, and wrote both ends where those differed. Where only the far end's shard had kept the commit, they did not differ.

**Fix.** In a cluster that has had a revival, a reset also compares the incoming records. Nothing else was tried.

**Cost.** A second pass over the changes, in such clusters.

**Test.** `MergeAfterRevivalTest.resetMendsTheIncomingLinks`.
