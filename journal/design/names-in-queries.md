# A query's names are resolved once

**Problem.** Three parts each had their own idea of what a name means. The checker knew the true scopes, and threw them away. The planner counted spellings in the whole query. The compiler took every column of a row for a variable in scope.
They agreed on 48,000 random queries, whose generator never used a name twice. Four bugs came from their differences, and one deleted the wrong nodes.

| Option | Why not |
| --- | --- |
| Hand the checker's scope to the compiler for each subquery | It mends one of the four. Syntax nodes are equal wherever they stand, so the map would go by identity, and the planner copies nodes |
| Rename after checking | The least risk for error messages, but the checker would still decide by itself what a name means |
| Make variables objects or slots | Fragments that go to nodes of 0.4.0 name variables by text, and must keep their form |

**Choice.** `QueryResolver` runs first, and rewrites the tree so that each variable has a name of its own: the spelling for the first, and the spelling with U+0000 and a number for later ones. All later parts compare plain strings as before, and are right without knowing of scopes.
The checker still tracks types, and refuses a second declaration, which the resolver leaves under the first one's name for that purpose. The rebinding in `RowLayout` and the pseudo-variable for `*` are gone.

Three things must not be unique, and each would have broken working queries:

- **A loop's variable** differs only from those around it. `RETURN DISTINCT [x IN n.l | x] ORDER BY [x IN n.l | x]` needs the two lists to stay equal.
- **`WITH n`** keeps its variable, or no fragment could be pushed past it.
- **`WITH *`** is expanded only if it groups. Expanded, it would mention every variable, and a `FILTER` after a walk would make it list all paths.

A call of `rand()` is wrapped in a `Let` with a fresh name. An extra argument would have been simpler, but the checker counts arguments.

**What was measured.** The TCK passes the same scenarios as before. `NamesTest` spells the variables of eight queries with each of the lexer's token names, and with the names of other scopes, and compares rows and steps. The time of the extra pass was not measured; it is linear, and plans are cached.

A second tester found one slip: inside a simple `CASE`, which is a `Let`, an aggregate's arguments were resolved after the grouping, and a sound query was refused.
