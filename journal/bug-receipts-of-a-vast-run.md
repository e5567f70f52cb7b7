# A vast first mirror fills the catalog

**Still open. Found by** a model, from the code; nobody has run it at that size.

**Cause.** A run has one row of the catalog for each chunk that is in, until it is published, and every node holds the catalog on its heap. A chunk has at most about 4 MiB, so 30 TB are over seven million rows.

**What a fix needs.** Adjacent receipts could be joined, but `RunWriter.finish` learns from their bounds which entities were cut and still need their hashes. Those would have to be stored at each joining, behind a fence. I did not build that.

**Test.** `JobMemoryTest.aRunOfManyChunksTakesFewRowsOfTheCatalog`, marked as expected to fail.
