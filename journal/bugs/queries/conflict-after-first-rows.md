# A query that only read met a conflict after its first rows

**How it showed.** On a branch of over 16 shards, a lone strong query raised `Conflict` while its rows were being consumed. The client cannot run it again by then.

**Cause.** A strong snapshot on so many shards starts without a stamp that holds for all of them. It moves forward when it meets a newer version, which fails if an earlier read has changed.

**Fix.** Before such a query returns a first page that is not its last, it fixes its stamp for all shards (`Transaction.holdStill`). A conflict then comes with the first page, where the client repeats the query.

**Cost.** One call to each shard, for results of more than a page.

**Test.** `TablesTest.aLoneStrongReadOfManyShardsMeetsNoConflictAfterItsFirstPage`.
