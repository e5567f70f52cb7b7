# A long chain of forks halted nodes

**Found by** a model, testing independently. A reader's digest of the 8,000th fork of a chain, at a stamp from before the first, ended in a `StackOverflowError`, and the client took it to the next node.
A second report was a lead: `db.rows(["*"])` on a chain of 3,000 cost leaderships.

**Cause.** `Retained.holds` called itself for each ancestor, and so did `Views.isLostInRestore`, which the new test then found. Several other places walked the whole chain for each branch, on a lane and without a pause:
the search for fork points, the mark's `Lineage`, `ViewDiff`'s match of two views, and the ancestors of every named snapshot, which also took memory in the square of the length. So did the plans of syncs and backups.

**Fix.** Both are loops. Fork points, `Lineage` and the plans take one step for each branch, and `ViewDiff` uses a map. Only the `Snapshots` call and a plan list ancestors, and from the 16th on a list ends at one that the reply has already.
A table gives way between branches, and its page ends after 3 s. I did not limit the depth, since 0.2.0 allows any.

My first version left the ancestors out of plans, and backups' manifests need them; no test saw that, and one now does.

**Cost.** A program that calls `Snapshots` for several branches more than 16 deep has to join the lists. `check` and `digest` did that already.

**Test.** `ForkChainTest`.
