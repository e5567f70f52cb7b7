# Founding anew with the same certificates failed without the cause

Found by a model, testing independently. After its folder was deleted, the same `up --address --founders` waited 5 minutes and said only that the node had not joined.
Deleting the note, as the log advised, did nothing to the waiting node.

**Cause.** A former member [founds no cluster](second-founding.md). It reads its note once, at the start, and only its log said so.

**Fix.** The error of `up` names this cause and the steps, and the log and the manual say that the node must be started again.

The wait stayed at first, since the same command on a replaced disk must wait for the old cluster. But the seeds can tell the two apart: if every one has answered that it is in no cluster, and the first
may not found one, then only a member that is no seed could still call. The first seed logs that after 10 s, and `up` on its machine fails then. The nodes keep waiting, so a late member still takes them in.

**Cost.** If the only seed's disk is replaced while all other members are down, `up` fails after 10 s and must be run again. `up` on the other founders' machines still waits its 5 minutes.

**Test.** `FoundingAnewTest`. `MachineNotesTest` has the refusal.
