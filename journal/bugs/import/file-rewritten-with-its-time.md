# A part missed a change that left the size and time of its file

**Found by** a model, testing independently.

**How it showed.** While a part waited, its file was replaced by one of the same size and time. The import succeeded with 501 of the 1,001 rows that it had checked.

**Cause.** After the start, only [size and time](parts-vouch-for-missing-rows.md) were compared.

**Fix.** The checksum is compared too, before and after each step. Size and time stay, since they show a change that was undone meanwhile.

**Cost.** Each step reads the bytes of a file twice more.

**Test.** `PartsLikeWholeTest.aFileThatIsRewrittenWithItsSizeAndTimeIsRefused`.
