# Some jobs hold memory that the budget does not count (open)

**Found by** a model, reading the code.

**How it shows.** It has not shown since [resets were bounded](reset-exhausts-heap.md).

**Cause.** These jobs read on `Account.UNMETERED`, so only their number bounds [what they hold](../../design/outside-the-budget.md).

**No fix was tried yet.** Each would need an account, and a way to wait for memory without holding up commits.

**Test.** None. No input is known that makes a node overrun its heap this way.
