# A waiting set is dropped before its base arrives

**Found by** a model, testing independently. Monday's and Tuesday's exports both started from a full one, and Wednesday's from Monday's. They were applied in the order
full, Wednesday, Tuesday, Monday. Every command succeeded and nothing was listed as waiting, but the mirror stayed at Tuesday. 0.2.0 does the same.

**Cause.** From reading: when Tuesday's set is published, `RunVerdict.on` calls the spooled one of Wednesday overtaken, since its base is not published yet, and `DeliveryDriver.drop` erases it.
Only a command that was given Wednesday's set itself would hear of that.

**Fix.** An overtaken set stays in the spool, like one that is early. One that arrives overtaken is spooled too, so that the order does not matter; its command still reports the refusal.
When the base comes it makes a hidden copy, the set is built on that, and the mirror catches up.

**Cost.** A refused set takes disk space for up to 30 days.

**Tests.** `SetOrderTest.waitingSetIsPublishedThoughACumulativeOnePassedItsBase` and `refusedSetIsPublishedOnceItsBaseArrives`.
