# Any writer could drop an admin's index

**Found by** a model, testing independently.

**How it showed.** `DROP INDEX` in a fork took the index from a protected `main`.

**Cause.** Indexes serve all branches, but the right was checked on one, and nothing said whose an index is.

**Fix.** From cluster version 2 an index stores its creator, who alone may drop it, beside admins. One without an owner takes an admin, or a user whom every protected branch admits.

**What did not work.** Giving old indexes to the admins would have stopped a writer from dropping its own in the middle of a rolling upgrade, on clusters that protect nothing.

**Cost.** A new field in the catalog.

**Test.** `IndexRightsTest.onlyItsOwnerOrAnAdminDropsAnIndex`.
