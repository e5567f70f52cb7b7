# After Ctrl-C, a result could silently lack a page

**Found by** a model, testing independently.

**How it showed.** `list(result)` of a query on 16 branches was interrupted and run again, and had 15 rows.

**Cause.** The result's mark of failure was cleared when a page had been fetched, and set again when keeping it began. An interrupt between the two lost a page that the source had given up.

**Fix.** One function fetches and keeps, and clears the mark last.

**Cost.** None.

**Test.** `test_an_interrupted_result_is_whole_or_raises` raises at every call and return in turn, and failed before the fix.
