# The twin histories excused too many missing conflicts

**Found by** a model, reading the code.

**How it showed.** After any rebase, pick, revert or reset, `Twins` let pass every conflict that only the twin had, on an entity that was once collected and that neither side reached.

**What it hid.** Without any excuse, 12 of 800 fresh histories with resets had such a conflict. Of the five that were traced, three showed [a real bug](deleted-remains-pass-for-pruned.md).
In the other two, garbage was pruned before any other branch saw it, while the twin's copy went from branch to branch until its bases differed in it. That is as documented.

**Fix.** At first only that case was excused: the bases differ, neither twin reaches the entity, and neither side stores any record of it. Now the excuse is gone.
One of 160 fresh histories then failed for that case, seed 40078, which is marked as expected to fail. To pass it, a branch would have to keep all of its garbage for good.

**Seeds that vanished.** Histories were drawn from the simulation's one random source, so one more message anywhere gave each seed another history. Several failures came and went that way without a trace. They now have a source of their own, `Choices`, and a seed keeps its history.

**What still differed.** About one history with resets in 400. Two showed that [a pick kept no remains](pick-keeps-no-remains.md), and one that [a copy took a reset for a sweep](copy-takes-a-reset-for-a-sweep.md).
In seed 2227 a rebase said [`deleted or collected`](deleted-or-collected.md).

**Cost.** None.

**Test.** `MergeTwinsTest`.
