# Corner cases of merges

As of 0.6.0. The [reference](../../docs/reference/merge.md) has today's rules.

- A copy of a request that the network delivers late does nothing. The cluster remembers how its last 10,000 stopped, empty or large merges ended, and all of the last ten minutes. Once it has forgotten one, it refuses every request that has an id and no `begun_in`, and so all merges from clients of 0.4.0 or earlier.

## Reaches between junctions

A reach between junctions gets the preferred side's links, and that side's values of the props that name their ends.
A link without a table is a reach's if its key is the reach's id and the reach's props name both its ends. If they do not, it is enough that no other link at its ends has that key, and that each side has replaced it by one link of its type and key that keeps one of its ends.

If a side's new link keeps neither end, or the reach's id is a key that imports count, such as `0`, nothing tells a moved reach from unrelated links. The merge lists an `unsure` conflict with the reach's id and the three links. Either preference keeps both new links, so remove the wrong one yourself.
That takes a key which is an entity's id, and which no other link at the ends of those three has. Links under any other key, or a shared one, merge without a conflict.

## Limited merges

The merge stops instead, and lists the link as a `partial` conflict. That happens wherever the source has added one link and removed another, both from or both to the same entity, and only one of the two is selected.
Select the links' type too, or prefer the source, which takes the listed changes, and settles any `route` conflict that they lead to. If one of those leads to a new entity that is not selected, the merge is refused and names it.
It is also refused if it would remove a link whose place the selected links do not take at both ends, as in a basin that has gained a dam and lost a gauge.

| No `partial` conflict arises | Because |
| --- | --- |
| At `root` | Its links say what belongs to the graph, and replace nothing. |
| Between links of two types, if the one that is left out is replaced by, or replaces, another of its own type | Those two are a change of their own. |
| If the target has made that change itself | Nothing is missing. |

## Ids that were collected and used again

What neither side still has stays out of sight, and is not counted among the merge's changes. An entity that a user makes under a
collected id has only its new props, content and links.

| Such an entity | The merge |
| --- | --- |
| Was made by `create`, after a pass that came before the sides parted | Goes as if the id had never been used, unless a side or the base has had the old entity back, or the branch had first taken its deletion from one that still had it. So do a rebase, a pick and a revert. |
| Lacks the old one's links | Neither removes them from the target nor adds them to it. |
| Was made by `put` | Takes it for the update that it would have been before the pass, with the old type, props and content under it. They show again if a merge brings the entity back after a second pass. `create` replaces those. |
| Is given a link or value that the old one had, or is just like it | Brings that to the target, like any other change. |
| Was made on both sides, after a pass that came before they parted | Takes the two for new entities, and reports each difference as a conflict. |
| Was made by `create` on one side after such a pass, while the other made and deleted one | Takes it for a new entity. After a `put`, the deletion is a conflict. |
| Was made on one side after its remains were pruned there, while the other side has them from a merge | Takes it for a new entity, since both sides hold the sweep that the remains name. The garbage of a third branch that only one side has merged is another entity, and differences are conflicts. |
| Was made after its remains were pruned, and only one of [several bases](../../docs/reference/merge.md#the-base) has it | Takes it for a new entity, so each difference between the sides is a `(bases differ)` conflict. |
| Is the far end of a collected link, and was deleted and made again on that side | Reports a `link` conflict if the other side still has that link, or if the source has changed the link's props. Then it does so too if the entity was only given another type, and has none of its earlier links and props left. |
| Had an edit that was reverted or reset | Leaves the old entity's values and links alone in a target that has them. |
| Was merged, and its creation then undone | Takes that for its deletion. |

A rebase, pick or revert takes such an entity for a new one, also after a `put`, and shows nothing of the old one. Undoing its creation does not delete the old entity from a branch that still has it.
What their source has collected goes out of sight in the result too, unless the target has changed or linked it.

Releases up to 0.4.0 did not record which entity a collected id came to name. So what was collected before `upgrade finish` to 0.5.0 is treated with more care, on a cluster that was founded by such a release. The same goes for a backup or mirror that came from any release before 0.5.0, up to its last stamp.

| After such a pass | The merge |
| --- | --- |
| A merge brought an entity of that id to one side, and the other side has a different one, or has deleted one | Reports an `entity` conflict whose base is `(not known)`. A preference takes the two for new entities, and wins each difference. |
| The far end of a collected link was made anew, or given another type | Reports a `link` conflict if the other side still has the link. |
| The sides parted before that upgrade | Also reads the incoming links of each entity that the source has made or deleted, to give back the collected ones when a deletion is undone. |

Remains that releases 0.3.0 to 0.3.2 left do not name their sweep. Where such remains decide whether an id names the old entity or a new one, the merge stops with an `entity` conflict in which one side is `deleted or collected`.
It does so too where only a forgotten partner still has the remains, and one side has no record of the id.
It does the same if the base has such remains, one side has used the id again, and the other has no trace of it. Prefer the side that has the entity to take it for a new one.

Releases before 0.3.0 left no remains. That matters only while a merge's base is older than the upgrade, so once for each pair of branches:

| What the source lacks | The merge |
| --- | --- |
| An entity that this cluster still knows to have been collected | Leaves it in the target. |
| An entity that was deleted after the upgrade, or within a retention before it | Deletes it. |
| Any other entity, and any on a mirror, a restored branch or their forks | Reports an `entity` conflict, with the source `deleted or collected`. `--prefer target` keeps it. |
| A link that has left no trace there, though its entity is there | Reports a `link` conflict. |

The same conflicts can arise with a partner that was forgotten, or is synced only through files, since remains are kept for only four exports. On that partner, they arise when an older study first merges the mirror after the gap. If the partner forked its branch from an older
export, what `main` has collected since cannot be told from a deletion. Have the partner merge a recent export into its branch before it sends that back.

If it is the target that lacks such an entity, there is a conflict only if the source has changed or linked it, and the target is `deleted or collected`. `--prefer source` then brings
the entity back, with all such entities that it leads to, as the source has them.

## The search for what is cut off

| If the merge | The search for such entities reads |
| --- | --- |
| Removes no link and releases nothing | Nothing. |
| Removes a link whose ends a path of up to six links still joins | The links around it. |
| Removes another link | Backwards along the links from there, until it finds a path from `root`; and, if there is none, the part that is cut off. |
| Needs more than 256 reads in a row for that | Also from the links that the target has removed since the base, as a [large merge](../../docs/reference/merge.md#large-merges). Whichever search ends first decides. |

## Reverts of imports

So that this does not undo the work of others, the nodes refuse these ranges and change nothing, whichever client asks:

- One that ends with a commit of an import, if anything else was committed during that import, also by another user's run of it. The error names those commits.
- One that has commits of several users, unless both its ends are commits or tags. Release 0.4.0 reported such stamps, and did not mark an import's commits.
- One that ends with a commit of an import whose beginning has left the log.
- One whose last commit has left the log, unless the tag at its end knows that this was no such import.

Both ends may be tags, which work beyond retention. A tag remembers whether it ends an import with other commits in it, so the first rule holds there too. That takes a tag that was made by release 0.5.0 or later, while the branch's last commit was still in the log. With any other tag at its end, a range that has left the log needs `--all`.

## Rebases

| | |
| --- | --- |
| Writers | All their acknowledged commits come along, as if the rebase were made at one instant. They wait for its last step, which merges a branch of up to 2,000 changes once more, and of a larger one only the latest commits. If those meet the parent's changes in more than new values of props, a large branch is merged anew, and if they do so again, writers wait for a third merge. Afterwards an old handle raises `NotFound`: look the name up again |
| The fork point | At its `forked_at` the branch shows the parent's state that it was rebased onto. After `at=WHEN`, that stamp still shows what the branch showed then, so read or fork the parent at it, which works past retention too |
| Forks of the branch | They stay as they are. Rebasing one moves it onto the new branch, except in a cluster that was restored in between. A partner's fork of the old mirror merges the new one instead |

## How long remains are kept

Each copy of a branch prunes at its own time, so a partner may still have remains that its source has freed. Remains therefore name their sweep, by cluster, branch and stamp.
If one side of a merge descends from that sweep and lacks them, it has only pruned them, and the merge ignores them on the other side too.
Deleting a collected entity, or one that collected links lead to, leaves one small record in their form, so that merges can tell that from pruning.

Connected garbage keeps its remains for as long as one of these is true:

- A fork, tag, merge base or synced snapshot shows the branch at a time when it had any of that garbage.
- A partner still had such a snapshot at its last direct sync.
- The branch is a fork, and inherited any of it, or was sent to a partner after that garbage was created.
- A branch that was forked before the sweep has taken part in a merge or a cherry-pick since the garbage was created. After a pick, a branch that was rebased counts as forked before every sweep.
- The branch is no fork, was synced or exported after the garbage was created, even to a partner that is now forgotten, and has any fork, tag, merge base or kept snapshot from before the sweep. A partner's study keeps the snapshot that it was forked from.
- The branch is a mirror, and its source had a fork, tag or base from before the sweep when it last synced. A fork's mirror always keeps them, and so does a deleted mirror that was restored for the sake of its forks.
- The branch was restored from a backup that had any of that garbage, until `partner forget restored`.

So deleting old scenarios, studies and tags frees it. Garbage that no fork or tag ever held takes no space after a retention, and
from then on its links no longer make a conflict with a deletion. Only its ids stay, once the branch has been backed up: a branch that is restored from any of those backups needs them to tell deletions in a merge.

## What pruning leaves

- A tombstone that hides an inherited record, or a version that is kept.
- The first header of an entity that another branch may have got by a merge. It dates the entity's [remains](../../docs/reference/collection.md#remains).
- One empty tombstone for a branch's last commit before a fork, tag, base or synced snapshot, if nothing else would be left of it. That commit decides [merge bases](../../docs/reference/merge.md#the-base).
