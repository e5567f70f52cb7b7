# `set_frame` queued behind its own transaction

**Found by** a model, testing independently.

**How it showed.** Threads that each read one entity strongly and wrote a frame with 3.0 had 298 conflicts for 24 commits, and none with 3.5. No release has this bug.

**Cause.** The [comparison with the store](frame-compared-with-the-past.md) was a second strong transaction. It waited until the first one's turn at the entity had lapsed.

**Fix.** That read sets `Begin.skips_queues`, and goes ahead without a turn.

**What did not work.** The first fix read at the transaction's own stamp. A tester showed that this brings back an integer which another client has replaced since. The second only stopped the read from queuing, and still had 444 conflicts for 171 commits: by the code, a read that claims a turn and writes nothing teaches its lane to share turns. Weighed and not built: comparing within the transaction makes it conflict over rows that it only writes.

**Cost.** A new field, which nodes of 0.4.0 ignore, so the wait remains there.

**Test.** `test_whole_doubles.py`, `test_it_does_not_queue_behind_its_own_transaction` and the one before it. They check the request, and not the wait.
