# A shortest path was refused beside a pattern with a negated type

**Found** in the list of known issues.

**How it showed.** `MATCH (a)-[:!f]->(b), p = shortestPath((a)-[:f*]->(c))` was told to give the path a `MATCH` of its own, though the two cannot share a link.

**Cause.** A hop knew only the types that its pattern lists. A negation lists none, which means all.

**Fix.** A hop keeps its pattern's whole test of the type, and another's listed types are tried against that. Two patterns that both list none are still taken to overlap.

**Test.** `PathsTest`, beside the other cases of that refusal.
