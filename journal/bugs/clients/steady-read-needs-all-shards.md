# A strong query needed shards that it did not read

**Found by** a model, testing independently.

**How it showed.** Two of five nodes were cut off. `execute_read` of an entity on a healthy shard timed out after 60 s, while `execute_write` worked. Our clients' lone queries fail too, as in 0.4.0.

**Cause.** Such a reader fixes its stamp first, so that it meets no conflict after it has shown rows. That asks all the branch's shards.

**Fix.** A node that cannot connect to a majority of one of those shards does without the fixed stamp. The stamp is then [withheld until all shards confirm it](../../design/stamps-on-demand.md).

**Cost.** Meanwhile a reader can conflict. A scan or a result of several pages still needs all shards, and so does any such reader while the silent nodes are only frozen.

**Test.** `SteadyReadTest`.
