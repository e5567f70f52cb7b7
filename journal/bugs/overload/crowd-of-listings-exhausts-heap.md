# A crowd that lists labels or asks for usage ends the nodes

**Found by** models, testing independently.

**How it showed.** 300 readers of the labels of 3,000 forks ended up to three nodes of 512 MiB, and 1,500 who asked for usage did with 256 MiB. The guard logged "requests account for 0".

**Cause.** Unary calls had no account. All callers woke from one refresh of the catalog, each handler built a page of 10 MB, and the finished pages waited behind the other handlers before any was sent.

**Fix.** `Api.call` [opens an account for every call](../../design/counting-at-the-doors.md#calls), and weighs the reply. A page of labels ends at 4 MiB of heap, not at 1 MiB of bytes, and is reserved before it is built. `ForkWithLabels` now takes its user's share of the lane, as `Fork` does.

**What the fix missed.** A crowd of 600 was then sent to each read-only method of a real node of 192 MiB with a full catalog, and `ListQuotas` still ended it. Its reply is tiny, but it measures every branch while it waits, which the door cannot see.
The reservation moved from the handler of `ListUsage` into `Usage.of`, which both use, and likewise from `Snapshots`' handler into the matching of globs.

**Cost.** Under memory pressure a listing waits, and may be built twice.

**Test.** `CallMemoryTest.noMethodGivesALargeReplyWithoutRoomForIt` goes through the node's table of methods.
