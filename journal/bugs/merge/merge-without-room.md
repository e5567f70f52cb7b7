# A large merge without room held its target for good

Found by a model, testing independently. It was decided, stopped half written, and left `main` without strong reads until the disk was enlarged.

**Cause.** Nothing checked the room for the second copy, and a refusal of the spool only began the merge anew.

**Fix.** Before it freezes the target, the merge asks the target's nodes for their spare room. A lack of room ends the request with `Unavailable`, until there is room again.

**What failed.** At first that ending stood for good, so a caller that retried with the same id never got through. Six seeds of the campaign showed it.

**Cost.** A round of calls, which takes a second if a node is silent. The room is not reserved, so other writers can still take it during the copy.

**Test.** `LargeMergeTest.mergeWithoutRoomForItsSecondCopyIsRefusedBeforeItHoldsTheTarget`.
