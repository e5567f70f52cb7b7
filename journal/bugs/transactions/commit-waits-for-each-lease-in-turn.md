# A commit of several entities starved behind readers

**Found by.** a model, testing independently, in two forms.

**How it showed.** Ten readers each read one entity and thought for 50 ms. A weak commit of all ten ended in `Unavailable` after 9.6 s. And after 40 transactions that thought for 170 ms, one idle reader held a writer for 1.03 s, where 100 ms are promised.

**Cause.** A request stands in one entity's queue at a time, so the readers of the others took new leases meanwhile. And a lease lasted six times what the lane's transactions usually need, up to 1.2 s.

**Fix.** A lease lasts 100, 200 or 400 ms, by its owner's retries alone. For a commit, every lease counts from when it met the first, and it revokes those that are over by that count.

**Rejected.** Standing in all queues at once would make a commit of 100,000 entities cost as many entries, and keep readers from entities that it cannot have yet. Revoking every lease that is younger than the commit would cost retries where a wait of a few milliseconds costs none.

**Cost.** A transaction that needs over 100 ms on a busy entity, as over a slow line, now loses its first lease and may run again. I did not measure that on real processes.

**Test.** `LeaseBoundTest`.
