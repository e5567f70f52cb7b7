# A large merge without room held its target for good

Found by a model, testing independently. It was decided, stopped half written, and left `main` without strong reads until the disk was enlarged.

**Cause.** Nothing checked the room for the second copy, and a refusal of the spool only began the merge anew.

**Fix.** Before it freezes the target, the merge asks the target's nodes for their spare room. A lack of room ends the request with `Unavailable`, until there is room again.

**What failed.** At first that ending stood for good, so a caller that retried with the same id never got through. Six seeds of the campaign showed it.

**Cost.** A round of calls, which takes a second if a node is silent. The room is not reserved, so other writers can still take it during the copy.

**Test.** `LargeMergeTest.mergeWithoutRoomForItsSecondCopyIsRefusedBeforeItHoldsTheTarget`.

## It still filled the reserve

A model that tested a merge of 38 MiB on a small disk saw it end after two to four minutes in `OutcomeUnknown`, and once take the disk under its reserve, which stopped all commits.

| Cause | Fix |
| --- | --- |
| The spool was admitted as commits are, and the stage as deletions are | Both leave a quarter of the reserve to commits, as syncs do |
| A full shard's refusal was tried again for a step of 120 s | The spool asks for the room after 2 s |
| Clients cannot tell a lasting `Unavailable` from a passing one | A client that sets `takes_refusal` gets a result with `refusal`, and that ending is never taken back |
| A discarded spool waited for the horizon to rise | Discarding calls for its burial |
| Without room for a stage, the merge held its target for a whole copy | It is refused |
| A rebase took its merge's refusal for passing, and so would begin anew without end | It takes over that ending |

For an older client the ending is still taken back once there is room. That now means room for three copies of what was spooled, or freeing the spool would itself start the merge again.

**Cost.** A merge with room for two copies but not three used to succeed, and is refused. Each large merge ends with a round of burials.

**Test.** `MergeRoomTest`, on a disk whose free space follows the store.
