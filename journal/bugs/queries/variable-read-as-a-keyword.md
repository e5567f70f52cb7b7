# A variable named inf or all was read as a keyword

**Found by** a model, testing independently.

**How it showed.** `WITH r, r.inflow AS inf WHERE inf > 100 DELETE r` deleted everything, and `RETURN all - dry` gave minus `dry`.

**Cause.** The grammar takes a keyword for a name where a variable is declared, and prefers the keyword wherever both fit.

**Fix.** `KeywordVariables` looks for tokens that were read as a literal or as a leading keyword, and are spelt like one of the query's variables. `inf`, `infinity`, `nan` and `all` become names, and the query is parsed again. `null`, `true`, `false`, `not` and `distinct` are refused, since either meaning is likely.

**What did not work.** Refusing the declaration would break `collect(n) AS all`, which worked. Deciding by scope would silently give infinity for an `inf` that a `WITH` had dropped; now that is an undefined variable.

**Cost.** Such a query is parsed twice.

**Test.** `NamesTest.aVariableIsNeverReadAsAKeyword`, and the test of renaming, which tries every token of the lexer.

**A regression.** The first version refused `RETURN NaN AS NaN`. Only a variable that stands earlier in the text counts now.
