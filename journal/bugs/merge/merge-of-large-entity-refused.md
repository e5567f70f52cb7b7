# On a small heap, the merge of one large entity is refused

**Found by** a model, testing independently. On an idle node of 256 MiB, an entity had 8 MiB of props, and a fork set one number and 16 MiB of content.
The merge was refused with "split or narrow it", which one entity cannot be. With 512 MiB it is merged, and 0.2.0 merged it with 256.

**Cause.** It came with e019cd0, which put merges on the heap's budget. `Merge.weightOfDeciding` reckons five copies of both whole states and the content, however little changed,
and one request may have 5/8 of the heap.

**Fix.** It reckons three states at their [decoded size](../overload/long-lists-exhaust-heap.md), and five copies of the largest single thing that it writes. Undoing the budget would have let merges exhaust the heap again.
With 256 MiB, an entity with 15 MiB of text is still refused, by the stated limit for one request; with 512 MiB the largest legal one is merged.

**Test.** `LargeEntityMemoryTest.aLargeEntityIsMergedOnASmallHeap`, and `theLargestEntityIsMergedOnTheHeapThatTookIt` for 512 MiB.
