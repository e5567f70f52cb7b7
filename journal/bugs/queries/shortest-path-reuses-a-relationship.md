# A shortest path used a relationship that its `MATCH` had used already

**Found by** a model that reviewed the manual, which admitted it.

**How it showed.** `MATCH (a)-[r]->(b), p = shortestPath((a)-[*]-(b))` gave a path that consists of `r`, though one `MATCH` uses each relationship once.

**Cause.** The planner left shortest paths out of its check of uniqueness.

**Fix.** It refuses the clause if the path and another pattern can have a relationship of one type. The message says to give the path a `MATCH` of its own, which gives the former rows.

**Weighed and dropped.** To search around the relationships that are taken would change existing answers in silence, and with two shortest paths the result would depend on which is searched first. To refuse only when a row really shares one would make a query fail by its data, long after it was written.

**Cost.** Such queries must be rewritten, also where their data never made them share.

**Test.** `PathsTest.aShortestPathSharesNoRelationshipWithItsMatch`.
