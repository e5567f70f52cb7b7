# A partner's revived catalog forgot a run, whose records then showed in the mirror

**Found by** a model, by reading, and then shown in the simulation. It was not run on real processes.

**How it showed.** The survivor of a revival had a run's records in the mirror's shard, and a catalog from before that run. The next sync exited with 0, and the mirror had entities that the source had since deleted.

**Cause.** A run erases what lies above the mirror's last stamp only if the catalog names an earlier writer. A revival marked the copies that may have lost records, but not those that may have more than the catalog knows.

**Fix.** A copy records the catalog's version at which a run last got it. In a later epoch of the catalog no run has the layer, and the next one erases first.

**Cost.** After a revival of the catalog, each mirror's next sync scans its layer once, and unfinished runs start again. The files of an incomplete first set have to be applied again.

**Test.** `RevivedPartnerTest.runThatTheCatalogHasLostLeavesNothingInTheMirror`.
