# A crowd of strong transactions at one entity was refused

**Found by** a [benchmark](../../design/lock-table.md), and left open as an overload. A model then saw that it also hits clients that wait for their answers, and so cannot overload anything.

**How it showed.** 200 Python threads each raised one counter four times in `run`, thinking for 10 ms, with a timeout of 2 s. 659 of the 800 calls ended in `Unavailable`.

**Cause.** A read queues for its turn for half of its timeout. `run` repeated conflicts but not that refusal, although it likewise means only that others went first.

**Fix.** The refusal says so (`Problem.contended`), and `run` repeats it up to 1,000 times. It does not count as a retry on the node.

**What failed.** A lease is only advice, so I first let the read go ahead without one. A writer then meets a conflict, which every client repeats. All 800 committed, and so would a transaction that only reads.
But under an offered load the retries piled up, and each retry leases all that it reads, for up to 400 ms. Neither a bound of 60 retries nor one of 1,000 waiters prevented that.
`main-only.json` on 2,000 entities, with two strong transactions for each weak edit at 600 commits a second, one run each on a very busy machine:

| | Weak edits made | Their p99 | Strong transactions made | Their p99 |
| --- | --- | --- | --- | --- |
| Refusing | 4,947 | 0.4 s | 4,199 | 13 s |
| Going ahead while under 1,000 wait | 3,902 | 3.5 s | 3,713 | 38 s |

Only the client knows whether its caller waits, so the choice is now made there.

**Still open.** `runAsync`, and a transaction outside `run`, are refused as before. Work that keeps coming faster than it is served must be refused somewhere, or its queue has no bound.

**Cost.** `run` can take many timeouts at such an entity, as it can with conflicts.

**Tests.** `ContentionTest.aCrowdThatOneEntityCannotServeWithinATimeoutIsToldToQueueAgainAndAllCommits`, `test_run_queues_again_for_a_busy_entity` and Java's `OutcomesTest.runQueuesAgainForABusyEntityButRunAsyncIsRefused`.
`ContentionTest.transactionsThatComeFasterThanOneEntityServesThemAreNotRefused` stays marked.
