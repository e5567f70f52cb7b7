# One prop that a live feed kept setting failed a whole import

**Found by** a model, testing the fix of [blind writes](blind-writes.md) independently. No release had it.

**How it showed.** A program set `level` on one entity every 20 ms, and a table had a value for that too. The import ended in `Conflict` after 20 plans, written in part.

**Cause.** A `put` rested on the old values of the props that it names. Each new plan made the same `put`, and was outdated before it was written.

**Fix.** It rests only on what went into it: the entity's type, and the type held under each name. Ignoring all values would have been wrong, since a `put` could then set a reach's `down` back while its link stayed rerouted. So the props that name a link's end still count by value.

**Cost.** None in speed or format. A writer that changes such an end, or a link that the import edits, after every plan still ends the import.

**Test.** `ImportBesideOthersTest.aPropThatIsSetMeanwhileNeedsNoNewPlan`. The two tests after it cover what must still count.
