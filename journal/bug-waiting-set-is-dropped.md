# A waiting set is dropped before its base arrives

**Still open. Found by** a model, testing independently. Monday's and Tuesday's exports both started from a full one, and Wednesday's from Monday's. They were applied in the order
full, Wednesday, Tuesday, Monday. Every command succeeded and nothing was listed as waiting, but the mirror stayed at Tuesday. 0.2.0 does the same.

**Cause.** From reading: when Tuesday's set is published, `Verdict.on` calls the spooled one of Wednesday overtaken, since its base is not published yet, and `Settler.drop` erases it.
Only a command that was given Wednesday's set itself would hear of that.

**What a fix needs.** To keep a complete set that ends after the mirror's stamp, while its base may still come. It was found too late to try that. Applying the newest set again brings the mirror up to date.

**Test.** `SetOrderTest.waitingSetIsPublishedThoughACumulativeOnePassedItsBase`, marked as expected to fail. It passes in the order of export, and if Wednesday's set is applied again.
