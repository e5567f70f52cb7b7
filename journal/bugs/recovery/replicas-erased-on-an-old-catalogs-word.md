# Healthy nodes erased every replica of a shard whose move the catalog had forgotten

**Found by** a model, testing independently, in two ways: after `retire --lost`, and after a start from snapshots that were seconds apart.

**How it showed.** `main`'s shard had moved to three other nodes. The catalog went back to before that. All three logged "Removed this node's replica", and nothing was set aside.

**Cause.** A node erased what the catalog did not list, once the replica's own voters had answered a greeting. Those were just the three that were about to erase it.

**Fix.** The group must agree (`RemovalWitnesses`): another replica that is at least as far no longer counts this one. If a quorum of its voters still does, old disks have brought back a second group, and a copy is set aside. Until the group agrees the replica stays, and `status` names it. `ForgottenMoves` then corrects the row from the shard's leader.

**Wrong guesses.** I first wanted to note the catalog's version in each replica, and compare. But a node with a newer copy pushes an old catalog past its own version, so versions prove nothing here. Incarnations are dealt out again in the same way.

Two other parts did harm by the old row, and the tests found them only once the replicas survived. The leader removed its fellow voters as strays, down to one. And the controller took the erased members off the row one by one, until it was empty and the leader's node halted.

I also first left such a second group in place. The model test showed that it may be the *older* one: two rolled-back machines kept their removed replicas, `status` asked for `retire --lost`, and they elected a second leader in a used term.

**Left.** A replica that missed a split, and catches up by a snapshot, erases its old records of the child without asking. If the child's other replicas were lost meanwhile, those were the last. The model test meets that in 2 seeds of 100. The same witness could guard it, but it would have to revive the child from a replica that has no log.

**Cost.** One more round of questions for each replica that is removed. It waits up to a second for a silent member. A replica stays for as long as no other member of its shard answers.

**Test.** `OldCatalogTest`, the first two cases, and `RollbackModelTest`.
