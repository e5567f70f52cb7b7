# An old import's link outlived its row once a program had changed its props

**How it showed.** Releases before 0.3.0 gave a row's link the hash of its props for a key. A program changed one of those props. When the row was later corrected, the import added the new link and left the old one, without a word.

**Cause.** The import knew such a link by hashing its props again. If that failed, it took the key for one that a client had generated, since both are 16 hexadecimal digits.

**Fix.** The branch does not say which it is, so the import asks: a link without origins is in doubt if its key has the shape of a hash (`LinkKeys.mayBeMade`). Both clients and queries now begin a generated key with `k`, so links that are drawn from now on are never asked about.

**What else was considered.** Asking only where the link has a prop that the table has too fails, because a program may have replaced all props. Asking only on clusters that began before 0.3.0 fails, because an export or a sync brings such links anywhere.

**Cost.** A link that a client before 0.4.0 drew with a generated key is in doubt too, if it has a type of the table and lies where the import would remove it. `--add` keeps it, and linking it under another key ends the question.

**Test.** `DoubtfulLinksTest.anOldImportsLinkIsInDoubtThoughItsKeyNoLongerHashesItsProps`, and the one after it.
