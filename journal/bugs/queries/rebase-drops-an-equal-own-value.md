# A rebase drops an own value that equalled the inherited one (open)

**Found by** a model that tested the fix of own values independently. Release 0.6.0 does the same.

**How it showed.** The parent has the peak 0, and the scenario sets 0. The parent then sets 9, and the scenario is rebased. It reads 9, with no conflict, and `scan(inherited=False)` has no row for it.

**Cause, by reading.** The three-way decision goes by values, and sees no change in the fork. `OwnValues` carries only values that equal those at the new fork point.

**What a fix needs.** A rebase would have to take "was set" for a change, and so list a conflict here, which a merge does not. That was not tried, and there is no test yet.
