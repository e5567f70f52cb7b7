# A second header with another title for its ids loaded as a row

**Found by** a model, testing independently.

**How it showed.** `id,name,county` joined with `dam_id,county,name` gave an entity `dam_id`, and dams with name and county swapped.

**Cause.** Only [the title of the ids](second-header-of-same-width.md) marked a row as a header.

**Fix.** A row with no number under a word is also refused if it repeats any two titles, or one beside an id that ends in the title of the ids.

**Cost.** A true row of that form needs `--one-header`. One repeated title alone is not enough, since `a,lake` under `id,lake` is an ordinary row. A header that repeats nothing has the bytes of a row, and no rule can find it.

**Test.** `LateFaultsTest.aSecondHeaderThatRepeatsOtherTitlesThanThatOfTheIdsIsRefused`.
