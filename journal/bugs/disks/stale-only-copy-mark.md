# A folder from just after a revival halted its node at every start

**Found by** a model, testing independently.

**How it showed.** The folder was copied while it held a revived shard's only replica, and put back after the shard had three again. The node halted and asked for a backup, beside two whole peers.

**Cause.** The tally outside the folder showed that the folder was old, but the mark `only-copy` inside it was still believed.

**Fix.** The mark has a random id. Before a node removes it, it notes that id beside its tally. A folder whose log is short or damaged at a start, and whose mark has such a note, is set aside and refilled.

**What did not work.** Two ideas were dropped on paper. Asking a peer needs a running node, whose old replica is its group's only voter. A note without an id would have to be deleted at the next revival, and a stale one would then give up a true only copy.

**Cost.** One note of a few bytes for each revival. If the notes went back with the folder and only the tally in memory is ahead, or if 0.4.0 wrote the mark, the node still halts; moving its folder away lets it refill.

**Test.** `StartsAfterRevivalTest.aFolderFromWhenItHeldTheOnlyCopyIsRefilled`.
