# A strong transaction that had read a large frame could not commit

**Found by** a model, testing independently.

**How it showed.** A scenario held 96 props for each of 67,000 reaches. A strong transaction read one column, set one prop and committed. Each try ended in `Unavailable`, and cost two to six changes of leader. Nobody else wrote to the branch.

**Cause.** The leader checked the read set by scanning all 6.4 million records in the step that stamps the commit, which outlasted the election timeout. The gateway gave the attempt up after 700 ms, and the next one began the same scan.

**Fix.** The leader searches on workers, only among the entities that its journal says were written since the snapshot, and compares later writes as it applies them. A further attempt joins the search of the last.
The gateway joins a scan's spans. See [lane-steps](../../design/lane-steps.md).

**Cost.** A commit that has scanned, or read over 512 spans, takes a few hand-overs to a worker. If a staged commit of the branch falls into its check, the gateway sends it again.

**Test.** `LargeReadSetsTest`.
