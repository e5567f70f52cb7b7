# A long list stopped the node in a merge, and in the console

**Found by** a model, while it tried the stated limits after fixing the estimates for large entities. One entity had a list of 3.9 million small integers, which is just under 16 MiB.
On a heap of 512 MiB its merge stopped the node, and again after the restart. So did a reader's `History` call through the console.

**Cause.** A decoded element takes about 45 bytes for 4 encoded ones. A merge decoded the entity for three sides and paid for five times the encoded size of two. The console decoded and printed
replies without drawing on the memory budget at all.

**Fix.** The states that merges, `diff`, digests, histories and tables work on keep their lists encoded (`PackedLists`), which is the same on the wire and in a digest. The console draws twenty times a reply's size before it prints it.

**Cost.** A NaN in a list loses its particular bits in a merge, and in what those calls show. The console refuses a reply of over a 32nd of the heap, also where it would have fitted.

**Considered and dropped.** Sharing equal elements bounds nothing for distinct numbers. Packing only large lists leaves the same growth for many middling ones.

**Tests.** `LongListsTest`, `PackedListsTest`, `ConsoleTest.showsAListThatTheNodeLeftEncoded`.
