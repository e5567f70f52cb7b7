# Sync, merges and collection took memory outside the budget

**Found by** a model, testing independently, and known from the code. I then showed it for sync: one backup beside one sync, of 16 forks with 16 MiB of content each, killed a node of 512 MB.

**Cause.** Each lane let four calls cut eight chunks each, and a chunk with large content is in memory about six times. A mark and a sweep could each take a third of the heap while clients had eleven sixteenths.

**Fix.** A chunk draws on the budget before its content is read, and before it is unpacked. Chunks that are cut side by side never wait, since the finished ones would hold what the others wait for.
If not even the first finds room, it is cut alone and waits in line. Collection learns its size as it grows, and as the senior in line it would hold up every large request for a whole pass.
So it counts its bytes regardless (`Account.claim`), and waits while the budget is overdrawn. The queues for slow peers were counted already.

`check` read every replica's page outside the budget too. Three at once, on large entities, called a healthy node down. It now draws first, and waits longer for a larger page.

Eight merges at once, of entities with 15 MB of props and 16 MiB of content, killed two nodes of three. A merge now draws for each page that it compares or copies.
It goes by the base's and the source's sizes, so an entity that is large only in the target is still read unpaid. Twelve such merges at once did no harm.

**Cost.** Syncs of large content go one chunk at a time on a small heap. While a large mark is held, the largest requests wait or are refused.

**Test.** `JobMemoryTest`.
