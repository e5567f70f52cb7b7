# Bugs: collection

| Entry | Bug |
| --- | --- |
| [absence-rewritten-after-a-restart](absence-rewritten-after-a-restart.md) | A short absence became a day long after a restart |
| [branch-retention-half-honoured](branch-retention-half-honoured.md) | Dry runs ignored a branch's own retention, and ending it ended open transactions |
| [dead-node-delays-garbage](dead-node-delays-garbage.md) | A dead node delays all later garbage by 24 hours |
| [deleted-tags-wait-for-a-silent-node](deleted-tags-wait-for-a-silent-node.md) | Deleted tags were never released while a node was silent |
| [erased-fork-read-after-a-cut](erased-fork-read-after-a-cut.md) | A node that came back read an erased fork wrongly |
| [mark-misses-shared-entities](mark-misses-shared-entities.md) | The mark missed what some forks share |
| [much-garbage-kills-coordinators](much-garbage-kills-coordinators.md) | Much garbage ran one coordinator after another out of memory |
| [parent-loses-what-a-fork-links](parent-loses-what-a-fork-links.md) | A pass removed from `main` what a fork had linked after the mark |
| [purged-fork-read-after-a-pause](purged-fork-read-after-a-pause.md) | After a pause of 13 s, a node read a purged fork wrongly |
| [put-beside-pruning-of-remains](put-beside-pruning-of-remains.md) | A put failed if its id's remains went between two reads |
| [put-on-collected-id-wipes](put-on-collected-id-wipes.md) | A put on a collected id made the merge wipe the target's entity |
| [retired-node-commits-over-a-sweep](retired-node-commits-over-a-sweep.md) | A transaction on a retired node committed over what was swept |
| [shortcuts-fail-after-a-load](shortcuts-fail-after-a-load.md) | After a load by files, the trace took a message for each hop of a river |
| [sweep-harms-open-transactions](sweep-harms-open-transactions.md) | Sweeps tore open snapshots, and took what had been read |
| [sweep-misses-a-new-node](sweep-misses-a-new-node.md) | A sweep took what a transaction on a new node had read |
| [touched-garbage-stays](touched-garbage-stays.md) | Inherited garbage stays in a fork whose edits left it unchanged |
| [vast-cycle-stays](vast-cycle-stays.md) | A garbage cycle whose ids do not fit in memory stays |
| [weak-commit-conflicts-after-a-cut](weak-commit-conflicts-after-a-cut.md) | A weak commit conflicted after a cut of two minutes |
| [wide-commit-asks-nodes-in-turn](wide-commit-asks-nodes-in-turn.md) | One late leader made a wide commit ask every other node in turn |
| [wide-commit-never-meets-all-leaders](wide-commit-never-meets-all-leaders.md) | A sweep's commits on thousands of shards hardly ever passed |
