# Commits that were rescued from a mirror did not merge home

**Found by** a model, testing independently. A source was put back from a cold copy, and the partner forked the mirror that was ahead. That fork's merge home changed nothing, and a merge of the mirror into it removed the rescued entities.

**Cause.** The source's branch goes on under the same global name, so it seemed to hold the lost stamp. The base was then read from the fork's own parent copy, which has the lost commits.

**Fix.** If only one side comes from the lost history, a copy of that history is no base (`LostCopies`). At home the surviving branch is read at that stamp, where it shows just what the two histories share.
The partner learns from the take-over which of its stamps are lost, has no such snapshot, and refuses until the fork has been merged home.

**Cost.** The rescue must be merged within the source's retention. On the partner, a scenario that was forked between the last shared sync and the copy is refused in the same way, though it lost nothing.

**Other ways.** A new segment of descent, as after a restore, would have to rename snapshots that markers already name.

**Test.** `AfterRecoveryTest.commitsThatAColdCopyLacksComeHomeInAForkOfTheMirror`.

**Since then** [timelines](../../design/timelines.md) decide which snapshots are lost, in place of the record of plans.
