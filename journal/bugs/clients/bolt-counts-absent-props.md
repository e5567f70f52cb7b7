# Bolt's counters counted props that never existed

**Found by** a model, testing independently.

**How it showed.** `REMOVE g.flag` reported a prop set for each gauge, though none had one.

**Cause.** Every entry of a change counted, removals too.

**Fix.** A removal counts only if the prop is stored.

**Cost.** The stored node is read for that, if it no longer is at hand.

**Test.** `test_bolt_faults.py`, `test_removing_a_prop_counts_only_if_it_was_there`.
