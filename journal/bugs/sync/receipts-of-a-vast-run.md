# A vast first mirror filled the catalog

**Found by** a model, from the code; nobody has run it at that size.

**Cause.** A run had one row of the catalog for each chunk that was in, until it was published, and every node holds the catalog on its heap. A chunk has at most about 4 MiB, so 30 TB are over seven million rows.

**Fix.** About once in 64 chunks, adjacent receipts are joined. Their bounds said which owners were cut and still needed their hashes, so those are stored first. The command sends files in the order of their keys, since their names are in none.

**Cost.** The command opens each file once more. The hashes would have been computed at the end anyway.

**Spools.** That first fix left out files which move an existing mirror, or come before their base, since a spool finds each chunk by its receipt. From cluster version 2 on, adjacent receipts move into the spool as a list, and one row leads to it. Two simpler designs failed on paper. Keying a chunk by its first key, so that each leads to the next, breaks when a run is cut again in another size. Joining whole stretches each time makes a chain of lists as deep as the run is long, so a list must have twice the chunks of its largest member. Chunks that come in random order have few neighbours until most are in.

**Chance.** At first each chunk started a join with a chance of 1 in 64. So in about one run of forty, 240 chunks in a row started none, and a test failed when an unrelated change shifted its random numbers. Chunks in random order were wrongly suspected: that test sends them in order. Now a join starts whenever the run's chunks pass a multiple of 64, and lots are drawn only among bookings that overlap.

**Tests.** `JobMemoryTest`, with `setThatWaitsInASpoolTakesFewRowsOfTheCatalog`.
