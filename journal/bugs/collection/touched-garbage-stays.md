# Inherited garbage stays in a fork whose edits left it unchanged

**Still open. Found by** a model, reading the code, as a lead. A test in the simulation confirmed it for an empty `set` or `add`, an unchanged `put`, `release`, empty content, and the `unlink` of no link.

**Cause.** A fork sweeps only the entities that it has a record of. Such an edit writes a tombstone that hides nothing, which keeps the entity young. Pruning removes it one retention later, just as the entity becomes due, and nearly always
before the next pass. From then on the fork is like one that never touched the entity, and those keep their inherited garbage by design. Nothing is lost, and it takes no room in the fork.

**Fix.** None. These were weighed, and none was built:

- Keeping the tombstone costs a lasting record for each entity that an unchanged import puts in a fork, and one for each link that came and went.
- Holding pruning back until a pass has seen the tombstone helps only if the entity is garbage by then, and no transaction defers it.
- Sweeping all inherited garbage would give each of 3,000 forks a copy of its remains.

**Test.** `UnchangedEditsTest.inheritedGarbageThatAnEditLeftUnchanged…`, marked as expected to fail.
