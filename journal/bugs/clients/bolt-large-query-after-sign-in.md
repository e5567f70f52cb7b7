# Bolt refused a query over 16 KiB after a change of user

**Found by** a model, testing independently.

**How it showed.** It failed at random, more often the larger it was.

**Cause.** The reading thread runs ahead, and took a stranger's limit while the LOGON before was still being checked.

**Fix.** It waits for the answer to a sign-in before it reads on.

**Cost.** None.

**Test.** `test_bolt_faults.py`, `test_a_large_query_may_follow_a_sign_in_without_waiting`.
