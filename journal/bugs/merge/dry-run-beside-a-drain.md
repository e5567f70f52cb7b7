# A dry run listed live entities just after a large merge

**Found by** a model, testing independently.

**How it showed.** `gc run --dry-run` listed hundreds of reachable entities as unreachable. A real pass removed none of them.

**Cause.** The mark scans the store, which had some of the merge's records while the links to them still lay in its [stage](../../design/staged-commits.md). A sweep checks the mark's word with ordinary reads, but a dry run does not.

**Fix.** A shard refuses a dry run's scan while a stage drains, and the mark asks again. Real passes do not wait, since a long drain would fail them for nothing.

**Cost.** A dry run waits for the drain, and fails if that takes over 15 s.

**Test.** `StagedMergeTest.dryRunListsNothingThatOnlyStagedLinksLeadTo`.
