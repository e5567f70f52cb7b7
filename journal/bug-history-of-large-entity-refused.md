# On a fork, even the last revision of a large entity is refused

**Still open. Found by** a model, testing independently. On an idle node of 512 MiB, an entity had three props of 5 MiB, which were rewritten on `main` and again on a fork.
`history --limit 1` on the fork was refused with "split or narrow it". With 256 MiB, one prop of 10 MiB is enough. 0.2.0 listed all seven revisions on the same heap.

**Cause.** It came with addc6d3, which pages histories. `Replay.replay` reckons eight times the live state and half of the revisions, also for bytes that do not grow when decoded.
On a fork it still holds the parent's newest revision, which the page would drop.

**What a fix needs.** To count text and bytes at their size, and to drop what the page will not show. It was found too late to try that.

**Test.** `LargeEntityMemoryTest.theLastRevisionOfALargeEntityIsListedOnAFork`, marked as expected to fail. It passes with four times the heap.
