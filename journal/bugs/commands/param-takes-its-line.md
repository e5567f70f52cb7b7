# A parameter of the shell took the rest of its line

**Found by** a model, testing independently.

**How it showed.** `:param extra=0.5; // m3/s` made the value text, and a query then stored `1.50.5; // m3/s` for a flow. A query on the same line never ran, and `extra = 0.5` set another name.

**Cause.** A command ended only with its line.

**Fix.** It also ends at a semicolon or a comment outside double quotes, and spaces around `=` do not count. A value that begins like Cypher but is no JSON, as in `x => 5` or `x={a: 1}`, is refused.

**Tried first.** Ending at every semicolon broke an existing test of `:param id=c;d`. A semicolon before the last word of the line stays in the value, and so does the `//` of an address.

**Test.** `TypedValuesTest.aCommandOfTheShellEndsAtASemicolonOrAComment`.
