# A blind set could pass the limit on props, where a roster had missed a large one

**How it showed.** In reading the new code, before any release. In the simulation, a fork that inherited nearly 16 MiB of props could then set more.

**Cause.** A roster promises that a listed entity is small at every stamp of its window. To widen the window, the keeper looked only at the newest version of each record that had changed.
A prop that was large in between, or before the image's stamp, went unseen.

**Fix.** Toward later stamps it reads all versions, and counts the largest of each record. Toward earlier ones it cannot see what was replaced, so it stops listing every entity whose body has changed.

**Cost.** Widening reads more versions. So that it seldom goes backward, forks without a common stamp get their image at the earliest.

**Test.** `EntityImageTest.aBlindSetCannotTakeAnInheritedEntityPastTheLimit` failed in both directions without the fix.
