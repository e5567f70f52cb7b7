# A rebase and a merge from its branch waited for each other

**Who found it.** A model, testing independently.

**How it showed.** While branches were written, rebased and merged at once, a rebase and several merges hung for 45 s and more, without any fault. Calls on the branch were `Unavailable` meanwhile.

**Cause.** A lane runs one small merge at a time. A merge from a frozen branch held that turn while it waited for the rebase, whose last merge needed the same turn.

**Fix.** The small merges of rebases take turns among themselves only.

**Cost.** A lane can hold two small merges in memory, where it held one.

**Test.** `RebaseBesideWritersTest.mergesFromItsBranchDoNotHoldItUp`.

**Later.** That second gate is gone: a rebase [queues once](../../design/job-gates.md), before it freezes anything.
