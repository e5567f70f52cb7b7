# Founding anew with the same certificates failed without the cause

Found by a model, testing independently. After its folder was deleted, the same `up --address --founders` waited 5 minutes and said only that the node had not joined.
Deleting the note, as the log advised, did nothing to the waiting node.

**Cause.** A former member [founds no cluster](bug-second-founding.md). It reads its note once, at the start, and only its log said so.

**Fix.** The error of `up` names this cause and the steps, and the log and the manual say that the node must be started again.

**Still open** is the wait. The same command on a replaced disk must wait for the old cluster, whose nodes may still be starting, and nothing tells the two apart.

**Test.** `FoundingAnewTest` shows the wait, and is marked as expected to fail. It passes if the second `up` has other notes. `MachineNotesTest` has the refusal.
The messages have none, since they follow a wait of 5 minutes.
