# The side with the catalog could not commit after a restart

**Found by.** a model, testing independently.

**How it showed.** A member of the catalog was down for 18 s, and came back. A later cut left it with one other member, and none of 420 commits on a wide branch went through there.

**Cause.** The witnesses' panel had been replaced without it, and `PanelKeeper` put up with one member that has no seat. That suits a catalog of five. A majority of three then has one witness, and a writer needs two.

**Fix.** A panel is replaced if it leaves out a member that is within reach, and not absent or retiring.

**Cost.** One more change of the panel, about ten seconds after such a member is back. A cut within those seconds still stops the commits.

**Test.** `WitnessedStampsTest.aMemberOfTheCatalogThatComesBackGetsItsSeatBack`.
