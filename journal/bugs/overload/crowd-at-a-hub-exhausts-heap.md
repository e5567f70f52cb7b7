# A crowd of strong readers of one hub killed a node

**Found by** trying what [the last fix of this kind](crowd-of-readers-exhausts-heap.md) had left out. 3,000 threads each asked for the first page of a hub's 2 MB of links, on three nodes of 512 MiB.
A node ended with `OutOfMemoryError` in two runs of three. Weak readers, and readers of one large prop, only timed out, in the three runs that were tried.

**Cause.** Reads of up to 16 entities were not rationed. Strong reads wait for one round of heartbeats, so the leader then answers very many at once.
Rationing alone would not have helped: a page that came from the row cache took no notice of the reader's room.

**Fix.** These reads share a 64th of the heap of their own (`ReplyRoom`), and a long row's page ends with the chunk that fills the room. No node died in two runs.
2,953 and 2,565 readers got a page, against 217 to 488 before, but those pages are shorter.

**Cost.** While a node has many reads under way, a large entity takes more round trips. With a heap of 2 GiB that begins at 16 reads for an entity of 2 MiB, and at 1,000 for one of 32 KiB.

**Test.** `ForkMemoryTest.aCrowdOfReadersOfOneHubDoesNotHaveItUnderWayForEach`.
