# On a small heap, the merge of one large entity is refused

**Still open. Found by** a model, testing independently. On an idle node of 256 MiB, an entity had 8 MiB of props, and a fork set one number and 16 MiB of content.
The merge was refused with "split or narrow it", which one entity cannot be. With 512 MiB it is merged, and 0.2.0 merged it with 256.

**Cause.** It came with e019cd0, which put merges on the heap's budget. `Merge.weightOfDeciding` reckons five copies of both whole states and the content, however little changed,
and one request may have 5/8 of the heap.

**What a fix needs.** An estimate that counts only the copies that are made. It was found too late to try one. Undoing the budget would let merges exhaust the heap again.

**Test.** `LargeEntityMemoryTest.aLargeEntityIsMergedOnASmallHeap`, marked as expected to fail. It passes with four times the heap.
