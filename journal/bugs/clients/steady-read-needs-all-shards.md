# A strong query needs shards that it does not read (open)

**Found by** a model, testing independently.

**How it showed.** Two of five nodes were cut off. `execute_read` of an entity on a healthy shard timed out after 60 s, while `execute_write` worked. Our clients' lone queries fail too, as in 0.4.0.

**Cause.** Such a reader fixes its stamp first, so that it meets no conflict after it has shown rows. That asks all the branch's shards.

**Fix.** None was tried. Doing without the fixed stamp while a shard is known to be cut off should work, at the price of conflicts.

**Cost.** None.

**Test.** `SteadyReadTest`, marked as expected to fail.
