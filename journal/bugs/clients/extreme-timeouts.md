# Very long and very short timeouts failed

**Found by** a model, testing independently.

**How it showed.** Python's `query(timeout=1e7)` raised `ValueError`. With a timeout of 50 or 80 ms, `resolve()` kept raising `OutcomeUnknown` on an idle cluster.

**Cause.** The protocol has 32 bits for milliseconds, and only the connection's timeout was capped. Java's cast would have wrapped around. A first attempt got a quarter of the time, also when the rest was too short for a second to be made.

**Fix.** Both clients cap every timeout at 24 days, and hold time back only if another attempt could use it.

**Cost.** None.

**Test.** `test_a_timeout_may_be_far_longer_than_any_query`, `test_a_timeout_that_is_too_short_for_two_attempts_goes_whole_to_one` and `ExtremeTimeoutsTest`.
