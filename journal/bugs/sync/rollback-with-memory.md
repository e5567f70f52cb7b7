# After a rollback with memory, merges missed the lost history

**Found by** a model, by reading, and then shown in the simulation. That cannot copy a process, so the test starts from the disk with the old clock, and takes the new timeline out of the catalog.

**How it showed.** A source synced, and was put back from a snapshot with its memory. A merge of the partner's study then undid a commit that the source had made since. After a take-over, the same merge left out the lost commits that it should have rescued.

**Cause.** Nothing started, so no timeline was drawn. Both runs had one timeline's name, and the same stamps.

**Fix.** A plan of its own timeline that the cluster never made [shows the rollback](../../design/timelines.md#a-timeline-that-ran-twice). A take-over records the lost range and draws a timeline, and a merge before that finds the range in the study's runs.

**Cost.** That take-over needs an admin, since the range holds for all partners. Nobody knows the moment of the snapshot, so a rescue is refused if the source has a commit between the last shared sync and the study's start.

**With a restart.** If the source committed and then restarted before it had learnt of the rollback, the merge still undid those commits, since the timelines were those of a return to a copy. The merge now [looks for witnesses](../../design/timelines.md#witnesses-when-no-record-says-where-two-histories-parted) in the records, and refuses without them.

**Tests.** `RunningCopiesTest`.
