# A sweep took what a transaction on a new node had read

**Found by** a model, reading the code, as a lead. A test in the simulation confirmed it.

**How it showed.** A node joined while the collector's coordinator heard nothing from the catalog. A transaction there read garbage that had no flag yet, and the sweep removed it.

**Cause.** The fence asked the nodes in the coordinator's own copy of the catalog, which was brought up to date only at the start of a pass, or if a node was marked as stopped. The horizon's poll had the same gap.

**Fix.** Every poll first brings that copy up to date. If it cannot within a second, it counts as having a silent node. A node that joins after that begins no transaction in the past.

**Cost.** One call to the catalog for each poll. A coordinator that cannot reach the catalog defers its garbage.

**Also checked.** Pardons on flags that are over ten minutes old hold through later passes, for each kind of read. That had no test, and needed no fix.

**Test.** `HoldsTest.nodeThatTheCoordinatorHasNotHeardOf…`, and `whatIsReadUnderAnOverdueFlag…`.
