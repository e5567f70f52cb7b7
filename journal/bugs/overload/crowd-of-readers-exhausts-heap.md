# A crowd of readers killed the nodes with replies that were under way

**Found by** reading the code, while looking for memory outside the budget. 1,000 threads then each asked for a frame of a fork with 2.5 MB of records, and all three nodes of 512 MiB died.

**Cause.** A reply of up to 2 MiB is charged when it arrives, and dropped if there is no room. Until then it lies in a lane's queue, and workers make pages faster than one lane takes them.

**Fix.** The large reads that are under way on a node share a 64th of its heap (`ReplyRoom`). Each asks for its share, or for what its account has paid for already.
All 1,000 then got their frames, in 10 s.

**Cost.** In a crowd, pages are shorter and a record that is larger than the share takes a second round trip. Reads of up to 16 entities were left out at first, and [killed nodes too](crowd-at-a-hub-exhausts-heap.md).

**Test.** `ForkMemoryTest.aCrowdOfReadersDoesNotHaveAFullPageUnderWayForEach`.
