# A scan of own values dropped results that equal the inherited ones

**Found by** a model, testing independently.

**How it showed.** Five scenarios had the peaks 0, 0, 0, 4 and 8, and `main` had 0. After a rebase the median of their own values was 6. Results that came by `put` or `import` lacked their zeros from the start.

**Cause.** The scan takes a record in the fork's layer for "was set". All three writers spared records that change nothing.

| Option | Verdict |
| --- | --- |
| Promise it only for `set`, and refuse on rebased branches | A weaker promise, and most ensembles are rebased some day |
| Count only values that differ | Every dry reach would drop out |
| **Have the three write the record** | Chosen. A record with an equal value is what `set` has always written, so merges, syncs and the collector know it |

**Fix.**
- A `put` in a fork skips a prop only if the stored record's stamp is after the fork point.
- A rebase passes once more over what the branch has written, and adds the props that equal the new fork point's to the same commit (`OwnValues`).
- An import must still add nothing when it is repeated, and it repeats itself after each conflict. So it cannot just write every row. It first scans the fork's own values, sorts them in with the rows, and writes the rows that have another prop.
- A branch's row says whether all its rebases did this. If not, the fact is gone and the scan is refused. Nothing tells of an earlier release's puts and imports.

**Not changed.** An import with links still writes only what differs. That is how a network's whole table is corrected in a fork, and writing every cell would make the fork, its syncs and its merges as large as the network. A rebase onto a parent that has merged the branch leaves those values to the parent.

**Cost.** An import of entities into a fork writes each cell once, and reads the fork's own values first. The first `put` over an entity that the fork created writes its props again, since a header does not say whether it is a copy. A rebase reads the branch's layer once more. None of this was timed.

**Test.** `OwnValuesTest`, against a model of what was written, which fails on every seed without the rebase's pass, and `test_a_result_that_equals_the_inherited_value_is_the_forks_own`.
