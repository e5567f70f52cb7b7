# A snapshot could be read, but not merged

**Found by** a model, testing independently on real processes.

**How it showed.** A tag from before a rebase was refused past retention, for want of a base that was stored. A reviewed stamp within retention lost its base two minutes after its fork was updated again.

**Cause.** Only some callers asked `Retained` about the fork points of replaced branches. And `PinSweep` kept a replaced base for forks and tags, but not for the stamps that retention keeps.

**Fix.** `Retained.holds` counts the fork point of every replaced branch that can be read, and the separate question is gone. That also ended a false `deleted or collected` conflict after a restore and a rebase, which had been a known issue. A replaced base stays while a stamp within retention rests on it.

**Cost.** More pins. A fork that is updated every minute would have 1,440 a day, so of two branches with equal retention only the 32 that matter longest stay, and none that matters for under two minutes.

**Tests.** `ReviewTest.aTagFromBeforeARebase…` and `aReadableStampKeepsItsBase…`, and `MergeTwinsTest.rebaseAfterARestoreDoubtsNoDeletion`.
