# Bugs: revival of shards and of the catalog

| Entry | Bug |
| --- | --- |
| [fork-gets-a-lost-id](fork-gets-a-lost-id.md) | After `revive`, a new fork showed the records of a lost one |
| [half-a-commit](half-a-commit.md) | `revive` left half a commit, and readers saw it |
| [id-of-a-lost-fork](id-of-a-lost-fork.md) | A new fork passed for the lost one whose id it had |
| [late-revival](late-revival.md) | A node that had stopped in the middle of `revive` returned, and undid what the cluster had done since |
| [lost-majority-returns](lost-majority-returns.md) | Lost nodes that return together serve the state from before a revival |
| [merge-across-a-revival](merge-across-a-revival.md) | A large merge whose spool had lost records in a revival reported success, and wrote only the rest |
| [revival-brings-back-pruned](revival-brings-back-pruned.md) | After `revive`, a deleted tag or branch comes back and is read wrongly |
| [revive-orphans-a-child](revive-orphans-a-child.md) | After `revive`, the child of a split that the catalog missed cannot be reached |
| [revive-refuses-a-dropped-childs-parent](revive-refuses-a-dropped-childs-parent.md) | `revive` refuses a shard whose child came and went unknown to the catalog |
| [revive-reports-its-plan](revive-reports-its-plan.md) | `revive` said that a shard could not be revived, and revived it |
| [revived-catalog-forgets-a-run](revived-catalog-forgets-a-run.md) | A partner's revived catalog forgot a run, whose records then showed in the mirror |
| [revived-only-copy](revived-only-copy.md) | A revived shard passed for one with all its replicas |
| [rival-revivals](rival-revivals.md) | A second revival that missed the first mixes two histories |
| [split-at-an-unlisted-child](split-at-an-unlisted-child.md) | After `revive`, a split at the start of an unlisted child makes a shard without data |
| [split-missed-by-revival](split-missed-by-revival.md) | The child of a split that a revival missed kept its parent from coming back |
| [stray-hold](stray-hold.md) | After `revive`, a branch stayed held for a large merge that had ended, or deleted after its undeletion |
