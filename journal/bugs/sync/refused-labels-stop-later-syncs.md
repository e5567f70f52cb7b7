# Labels that a partner had refused stopped its syncs also after they were removed

**Found by** a model, testing independently.

**How it showed.** A partner with no room for labels refused a fork's. The source removed them, as the error advised, and every later sync of that fork failed in the same way.

**Cause.** The refusal came when the run was published. The complete run stayed, with the old labels in it, and every later sync finished it first.

**Fix.** A run is refused when it is admitted, where its row with the labels is [weighed](../../design/counting-at-the-doors.md#the-catalog), so nothing of it stays. Publishing replaces that row by smaller ones, and an update that shrinks the catalog is never refused. That also frees runs that 0.6.0 left stuck. The second try in `DeliveryDriver.publish`, without others' labels, is gone.

**Test.** `FullCatalogTest.labelsThatThePartnerRefusesStopNoOtherSyncAndNoneOnceTheyAreRemoved`, which replaces `RefusedLabelsTest`.
