# A long path over parallel links ended a majority

**Found by** a model, testing independently.

**How it showed.** A query that followed one of 20 parallel links, of 10 kB each, down 3,000 reaches ended two nodes of 512 MiB. There was only one path.

**Cause.** The search goes depth first, and keeps an iterator over the links at each step. Each iterator held its page, while only the `PageCache` paid for pages, and only for the last 4 MiB.

**Fix.** `Listings` owns the pages of all of a query's unfinished iterators, and pays for them. Past 8 MiB the oldest gives its page up and remembers the key, from which it reads again if the search comes back.

**Not chosen.** Paying for each page until its iterator ends would have refused this query, which needs little. And callers abandon iterators, as `EXISTS` does, so the payments would have piled up.

**Cost.** A search that backtracks over more than 8 MiB of links reads the rest of each page once more.

**Test.** `ExtremeShapesTest.aLongPathPicksOneOfManyParallelLinks`.
