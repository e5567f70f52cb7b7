# The rows of a load ran nodes out of memory

**Found by** a model, testing independently on real processes of 0.6.0.

**How it showed.** One `AddRows` of 20 MB with 1.5 million bare ids ended up to three nodes of 256 MiB. A plain import of short rows ended nodes of 192 MiB.

**Cause.** The node drew 8 bytes for each byte of a call, and cut that down to what it could have. A kept entity of 13 bytes becomes two records of over 100 each. The replicas' nodes then fetched four such calls at a time, on no account.

**Fix.** `RowBatch` weighs the rows without parsing them, and cuts a call into batches of an eighth of the heap. Each is drawn for, encoded and sent before the next, which also bounds what replicas fetch. A single row that is too heavy undoes the load with that reason.

**Not taken.** Refusing a call that is too heavy would have refused the importer's own calls on small heaps, also those of 0.6.0.

**Cost.** On small heaps a call becomes several runs. A repeated row is named only if both copies are in one batch; otherwise the counts show it.

**Test.** `RowBatchTest` and `LoadMemoryTest.callWithMoreRowsThanTheHeapHoldsIsTakenInBatches`. The simulation has no real heap, so only the reproductions on real processes failed first.
