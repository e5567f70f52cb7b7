# Parts skipped rows that were gone, and blamed the files

**Found by** a model, testing independently on real processes of 0.6.0.

**How it showed.** An import in parts was abandoned after one part had sent its rows, and so was another import into the branch. Run again, that part sent nothing, and both failed with "Some are listed twice".

**Cause.** The catalog has one row for a branch's last load. The second import replaced it, so the parts' old job name opened a fresh load, which they took for the one that their marks were about.

**Fix.** The ledger holds each attempt's stamp, and every call names it. The cluster answers for an attempt that has lost its row: it was undone, unless its stamp is that of the last commit, which later rows carry on.

**Cost.** Parts that began under 0.6.0 have no stamp in their ledger, and behave as before in that attempt.

**Test.** `ImportByFilesTest.partsSendTheirRowsAgainAfterTheirLoadAndAnotherWereGivenUp`, which failed first, and `LoadEndingsTest.lostAnswerFindsItsCommitAfterAnotherLoadWasTried`.
