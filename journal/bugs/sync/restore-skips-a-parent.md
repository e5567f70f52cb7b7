# A restore gives a fork another parent

**Found by** a model, testing independently.

**How it showed.** A branch was forked from `wet` at `wet`'s own fork point. After a restore its parent was `main`, and a rebase brought the wrong commits. The test also showed that a fork of a rebased branch came back with a nameless parent.

**Cause.** The parent was inferred from the base of the fork's run, which skips empty layers. Nothing said that a deleted parent lived on in another branch.

**Fix.** The manifest names the parent, and the branch that has replaced it. An empty row stands in for a parent that is not in the backup. A parent that was plainly deleted stays nameless, or `undelete` would bring back only a part of it.

**Cost.** Two fields of the manifest, written from cluster version 2 on. Older backups restore as before.

**Test.** `RestoredRelativesTest.aForkKeepsItsParent`, `RestoredRelativesTest.aForkOfADeletedBranchIsNotRebasedOntoItsGrandparent`.
