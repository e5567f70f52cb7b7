# A vast first mirror filled the catalog

**Found by** a model, from the code; nobody has run it at that size. **It is still open for sets that wait in a spool.**

**Cause.** A run had one row of the catalog for each chunk that was in, until it was published, and every node holds the catalog on its heap. A chunk has at most about 4 MiB, so 30 TB are over seven million rows.

**Fix.** About once in 64 chunks, adjacent receipts are joined. Their bounds said which owners were cut and still needed their hashes, so those are stored first. The command sends files in the order of their keys, since their names are in none.

**Cost.** The command opens each file once more. The hashes would have been computed at the end anyway.

**Still open.** A spool finds each chunk by its receipt. That concerns files which move an existing mirror, or come before their base.

**Tests.** `JobMemoryTest`. `setThatWaitsInASpoolTakesFewRowsOfTheCatalog` is marked as expected to fail.
