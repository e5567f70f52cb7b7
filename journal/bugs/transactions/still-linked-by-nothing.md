# `StillLinked` named a link that could not be made

**Found by** a model, testing independently.

**How it showed.** A transaction linked an absent entity to `x`, and deleted `x`. It was told that `x` was still linked, and not that the other entity was missing.

**Cause.** A plan assumes that the ends of a link exist, and leaves the check to the leaders. A plan that fails never reaches them.

**Fix.** Before it refuses a delete, the plan reads both ends and judges its assumptions as a leader would. A refused `create` now uses the same check, in place of its own.

**Cost.** Two reads, only for a commit that is refused.

**Test.** `RefusalsTest.aLinkThatCouldNotBeMadeHoldsNoEntity`.
