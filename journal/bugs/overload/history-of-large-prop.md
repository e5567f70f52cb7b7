# `history` was refused for a large prop that was often rewritten

**Found by** a model, testing independently. After 110 writes of a 1 MB series, even `history --limit 1` failed with `InvalidArgument`.

**Cause.** A replay read up to 200 versions of every record whatever their size, and held them all. It also decoded the whole entity for each commit without giving way.

**Fix.** A shard stops at 4 MiB of one record's versions. `NewestCommits` folds older commits into one state, so a replay holds that state and 8 MiB more, and draws on the memory account.
It gives way for each commit, and a page ends early with `more`. On a mirror many versions can count as one commit, so there it reads on until a record has two; otherwise a replay would get no further.

**Cost.** The history of a large entity takes more pages.

**Test.** `LongHistoryTest`.
