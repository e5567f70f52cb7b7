# A merge kept both routes of an entity with 1,000 links

**Found by** a model, testing independently.

**How it showed.** Two forks led a lake's outflow different ways, and 1,000 wells linked to the lake. With either preference it then flowed both ways.

**Cause.** `Reroutes` held all links of an entity in memory, and passed over any that had 1,000, of whatever type. `KeyedRoutes` stopped reading a junction's links at the same number.

**Fix.** The cap is gone. `LinkSurvey` reads the snapshots side by side, a page at a time. Only links that a disputed prop names are kept, and the changed ones of a type in which both sides gave up the same link.
They count against the heap's budget, past which the merge is refused. Matching replacements was quadratic, which the cap had hidden, and is now linear.

**Ways not taken.** Keeping every changed link would have refused a merge that merely adds a million links to a hub. Hence the second pass, over the types in question.

**Cost.** A merge with a preference that changes a hub's links reads all of its outgoing links once in each snapshot, and the incoming ones if a prop of the hub is in conflict.

**Test.** `MergeRouteDisputesTest.entityWithManyLinksKeepsOneRoute`.
