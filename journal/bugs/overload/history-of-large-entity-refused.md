# On a fork, even the last revision of a large entity is refused

**Found by** a model, testing independently. On an idle node of 512 MiB, an entity had three props of 5 MiB, which were rewritten on `main` and again on a fork.
`history --limit 1` on the fork was refused with "split or narrow it". With 256 MiB, one prop of 10 MiB is enough. 0.2.0 listed all seven revisions on the same heap.

**Cause.** It came with addc6d3, which pages histories. `VersionReplay.replay` reckons eight times the live state and half of the revisions, also for bytes that do not grow when decoded.
On a fork it still holds the parent's newest revision, which the page would drop.

**Fix.** [Lists stay encoded](long-lists-exhaust-heap.md), so a state takes its size, or twice that for text, and the replay counts the states that it really holds. It cost nothing that was seen.

**Test.** `LargeEntityMemoryTest.theLastRevisionOfALargeEntityIsListedOnAFork`.
