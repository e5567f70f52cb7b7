# A stored date compared with `date()` dropped every row

**Found by** a model, reading the manual.

**How it showed.** `WHERE m.day > date('2030')` gave no rows and no error. So did `date(m.day) > $since` with a text parameter.

**Cause.** Props and parameters hold dates as text, and openCypher compares values of two kinds as null or false. In Neo4j the same query works, since the prop is a date there. The manual warned of it.

**Fix.** Such a comparison is an error, as `+` already was. A search for a prop that equals a date is refused before it reads anything.

**What did not work.** Nothing else was built. Converting the text would have to guess its kind, and indexes, hash tables and `DISTINCT` would disagree with `=`.

**Cost.** A query that relied on the null now fails. One case of `DatesTest` asserted the old `false`, and now compares with a number.

**Test.** `DatesTest.textIsNotComparedWithADate`.
