# `--replace-all` kept the last link of a type

**Found by** a model, testing independently.

**How it showed.** The only `diverts_to` row was deleted from an unnamed table with a column of types. `--replace-all` left the link, without a word.

**Cause.** Such a link was meant to be in doubt, but that was tested only among the links that the table owns, and an unnamed table of links owns only the types that its rows have.

**Fix.** `LinkTable.mayShareNameWith` looks at the stored name alone. Removing the link unasked was no option, since it may be another unnamed table's.

**Cost.** Beside other unnamed tables, that import now stops and lists their links. `--add` keeps them.

**Test.** `DefaultNamesTest.replacingAllAsksAboutTheLastLinkOfAType`.
