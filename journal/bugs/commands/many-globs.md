# One call with many globs froze every node

**Found by.** A model, testing independently.

**How it showed.** A reader's `rows` with 4,000 globs over 20,000 branches stopped commits on `main` for a minute.

**Cause.** Each glob was tried on each name in one turn of a lane, and the client then sent the call to the next node.

**Fix.** `NameSearch` tries a glob only on the names that start as it does, gives way as it goes, and ends with its deadline. It counts first, and refuses over 20 million comparisons.

**Cost.** Calls past that limit are refused.

**Tests.** `ManyGlobsTest`.
