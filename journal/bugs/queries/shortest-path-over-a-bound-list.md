# shortestPath over a bound list gave no row

**Found by** a model, testing independently.

**How it showed.** With a shorter canal beside the river, `shortestPath((a)-[rs*]->(c))` was empty.

**Cause.** The walk found the shortest of all paths, and compared it with `rs` afterwards.

**Fix.** Such a pattern is no walk, so its paths are listed and then compared.

**Cost.** It lists paths, so it wants an upper bound.

**Test.** `ExpressionsTest.aShortestPathKeepsToAListThatIsBound`.
