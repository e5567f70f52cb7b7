# Bugs: merge

| Entry | Bug |
| --- | --- |
| [additions-that-share-a-key](additions-that-share-a-key.md) | A preference dropped an addition that only shared a key |
| [adopted-link-resists-removal](adopted-link-resists-removal.md) | An adopted link resisted its removal in a merge |
| [advice-drops-the-selection](advice-drops-the-selection.md) | The advice of a limited diff merged everything |
| [base-erased-under-a-merge](base-erased-under-a-merge.md) | A merge whose base was erased under it said that "the branch was deleted" |
| [base-of-a-third-branch-is-not-synced](base-of-a-third-branch-is-not-synced.md) | Merges on a partner were refused for want of a third branch's snapshot |
| [busy-record-stops-merge-and-check](busy-record-stops-merge-and-check.md) | One often-written prop stopped merges and `check` |
| [collected-link-hides-conflict](collected-link-hides-conflict.md) | A change to a collected link was dropped without a conflict |
| [commit-that-a-rebase-brought](commit-that-a-rebase-brought.md) | A rebased branch could not show or revert a commit that the rebase brought |
| [copy-hides-markers-in-its-parent](copy-hides-markers-in-its-parent.md) | A merge from a mirror missed a base, and undid a change |
| [copy-keeps-an-earlier-entity](copy-keeps-an-earlier-entity.md) | A copy merged the content of an earlier entity of the same id |
| [copy-takes-a-reset-for-a-sweep](copy-takes-a-reset-for-a-sweep.md) | A copy took a reset for a sweep, and a merge lost one of its bases |
| [dead-entity-decides-between-namesakes](dead-entity-decides-between-namesakes.md) | An entity that was collected long ago decided merges of its namesakes |
| [delete-by-label-meets-main](delete-by-label-meets-main.md) | `branch delete '*' -l …` failed if `main` had the label |
| [deleted-or-collected](deleted-or-collected.md) | A merge cannot always tell an old deletion from a collection |
| [deleted-remains-pass-for-pruned](deleted-remains-pass-for-pruned.md) | The deletion of a collected entity passed for the pruning of its remains |
| [draft-of-a-protected-branch](draft-of-a-protected-branch.md) | The draft of a protected branch had no protection |
| [dry-run-beside-a-drain](dry-run-beside-a-drain.md) | A dry run listed live entities just after a large merge |
| [dry-run-lists-what-is-gone](dry-run-lists-what-is-gone.md) | A dry run listed an entity that was gone |
| [from-fork-point-drops-change](from-fork-point-drops-change.md) | `--from-fork-point` dropped a value that was put back |
| [garbage-survives-a-deletion](garbage-survives-a-deletion.md) | A merge missed the deletion of an entity that a reset had brought back |
| [hub-keeps-both-routes](hub-keeps-both-routes.md) | A merge kept both routes of an entity with 1,000 links |
| [id-collected-deleted-and-reused](id-collected-deleted-and-reused.md) | A conflict was missed over an id that was collected, deleted and used again |
| [landed-merge-is-not-found](landed-merge-is-not-found.md) | A large merge that had landed ended in `NotFound` |
| [large-merge-holds-its-target](large-merge-holds-its-target.md) | A large merge made its target unavailable |
| [large-merge-overtaken-by-additions](large-merge-overtaken-by-additions.md) | A large merge missed conflicts with what its target added meanwhile |
| [late-copy-of-a-reset](late-copy-of-a-reset.md) | A late copy of a reset ran again |
| [late-copy-of-a-stopped-merge](late-copy-of-a-stopped-merge.md) | A very late copy of a stopped merge committed |
| [late-copy-of-an-empty-merge](late-copy-of-an-empty-merge.md) | A late copy of an empty merge brought later work |
| [limited-merge-forks-the-river](limited-merge-forks-the-river.md) | A limited merge took half of a reroute |
| [limited-merge-removes-unselected-link](limited-merge-removes-unselected-link.md) | A limited merge removed a link that was not selected |
| [lost-shard-holds-up-healthy-merges](lost-shard-holds-up-healthy-merges.md) | Merges of healthy branches waited for an unrelated shard without a majority |
| [marks-from-before-the-upgrade](marks-from-before-the-upgrade.md) | Merges trusted marks that release 0.4.0 did not write |
| [merge-keeps-a-link-too-many](merge-keeps-a-link-too-many.md) | Merges kept a link too many |
| [merge-loads-all-neighbours](merge-loads-all-neighbours.md) | A merge of one entity ran nodes out of memory |
| [merge-of-large-entity-refused](merge-of-large-entity-refused.md) | On a small heap, the merge of one large entity is refused |
| [merge-starves-on-busy-target](merge-starves-on-busy-target.md) | A small merge into a busy branch never ended |
| [merge-waits-for-dead-opposite](merge-waits-for-dead-opposite.md) | A merge waited minutes behind an opposite one whose node had died |
| [merge-without-room](merge-without-room.md) | A large merge without room held its target for good |
| [note-closes-a-gap-before-it](note-closes-a-gap-before-it.md) | A merge left out an author, and called the list whole |
| [old-backup-of-a-fork-loses-collected](old-backup-of-a-fork-loses-collected.md) | What a fork had collected since an old backup passed for deleted |
| [older-base-hides-a-conflict](older-base-hides-a-conflict.md) | After an accepted quarantine, a merge took an older base in silence |
| [partial-merge-passes-for-deletion](partial-merge-passes-for-deletion.md) | What a revival lost of a merge passed for deleted |
| [pick-keeps-no-remains](pick-keeps-no-remains.md) | Merges did not see what a pick had brought, once it was collected |
| [preference-removes-link-and-replacement](preference-removes-link-and-replacement.md) | A preference removed a link together with its replacement |
| [props-contradict-the-route](props-contradict-the-route.md) | A settled route left props that contradicted its link |
| [reach-without-table-or-props](reach-without-table-or-props.md) | An old reach kept both links if its props named neither |
| [readable-stamp-without-its-base](readable-stamp-without-its-base.md) | A snapshot could be read, but not merged |
| [rebase-and-merge-wait-for-each-other](rebase-and-merge-wait-for-each-other.md) | A rebase and a merge from its branch waited for each other |
| [rebase-corrects-from-the-wrong-base](rebase-corrects-from-the-wrong-base.md) | A rebase dropped late commits of a branch that had merged with its parent |
| [rebase-forgets-a-partners-base](rebase-forgets-a-partners-base.md) | After a rebase, a deletion was reported as "deleted or collected" |
| [rebase-holds-writers](rebase-holds-writers.md) | A rebase held the writers of a large branch for a whole merge |
| [rebase-ignores-newer-remains](rebase-ignores-newer-remains.md) | A rebase missed a conflict with the parent's newer remains |
| [rebase-made-but-unavailable](rebase-made-but-unavailable.md) | A rebase that was made raised `Unavailable` |
| [rebase-merges-twice](rebase-merges-twice.md) | A value that was changed and changed back during a rebase overrode the parent |
| [rebase-missing-from-the-log](rebase-missing-from-the-log.md) | A rebase with nothing to merge was missing from the log |
| [rebase-waits-for-itself](rebase-waits-for-itself.md) | One commit during a rebase froze its branch for two minutes |
| [remains-pass-for-live-records](remains-pass-for-live-records.md) | Rebases, picks and reverts took remains for live records |
| [removed-link-that-was-not-there](removed-link-that-was-not-there.md) | `link --remove` claimed to have removed a link that was not there |
| [reroutes-misjudged](reroutes-misjudged.md) | Merges misjudged which links were led elsewhere |
| [rescue-read-an-open-target](rescue-read-an-open-target.md) | A rescue was refused as if a clock were wrong |
| [reset-counts-too-many](reset-counts-too-many.md) | A reset counted entities that it did not change |
| [reset-ignores-remains](reset-ignores-remains.md) | A merge kept what a reset had undone |
| [reset-leaves-incoming-links](reset-leaves-incoming-links.md) | A reset after a revival left wrong incoming links |
| [restored-merge-trusts-lost-remains](restored-merge-trusts-lost-remains.md) | A restored cluster took collected entities for deleted, if a partner's copy was the base |
| [restored-merges-differ](restored-merges-differ.md) | Two kinds of merge differ after a restore |
| [restored-namesakes-differ](restored-namesakes-differ.md) | A restored cluster merged reused ids otherwise |
| [restored-partner-doubts-a-deletion](restored-partner-doubts-a-deletion.md) | A restored partner doubted a deletion that passed through a study |
| [retyped-entity-loses-its-remains](retyped-entity-loses-its-remains.md) | The remains of a retyped entity were pruned too early |
| [reused-id-blocks-merges](reused-id-blocks-merges.md) | A fork of an old tag that drew an erased branch's id could not be merged |
| [reused-ids-in-merges](reused-ids-in-merges.md) | An id that was used again after collection confused merges |
| [reversed-reach-keeps-both-links](reversed-reach-keeps-both-links.md) | A reversed reach kept both links |
| [review-differs-from-the-merge](review-differs-from-the-merge.md) | `diff A...B` did not show what the merge brought |
| [revival-unties-a-rebased-branch](revival-unties-a-rebased-branch.md) | After a revival, a rebased branch merged with its forks from too old a base |
| [rule-refuses-a-collected-list](rule-refuses-a-collected-list.md) | A rule took an old violation for a new one, if its collected list was not a column of its own |
| [rules-have-their-own-equality](rules-have-their-own-equality.md) | Rules compared rows and links otherwise than the guide says |
| [rules-judge-an-earlier-outcome](rules-judge-an-earlier-outcome.md) | A large merge committed what its rules had not seen |
| [rules-refuse-a-long-merge](rules-refuse-a-long-merge.md) | Rules refused a merge for taking long |
| [scenario-seems-to-delete-a-reused-id](scenario-seems-to-delete-a-reused-id.md) | A scenario seemed to have deleted an entity that it never had |
| [severed-link-comes-back](severed-link-comes-back.md) | A collected link came back, and led to a new entity |
| [shortest-path-beside-a-negated-type](shortest-path-beside-a-negated-type.md) | A shortest path was refused beside a pattern with a negated type |
| [slow-rules-stop-the-writers](slow-rules-stop-the-writers.md) | A slow rule stopped the target's writers |
| [snapshot-during-handover](snapshot-during-handover.md) | A snapshot from the last moment of a rebase showed the wrong branch |
| [stamp-before-rebase-reads-the-parent](stamp-before-rebase-reads-the-parent.md) | A stamp from before a rebase read as the parent |
| [stopped-merge-lands-later](stopped-merge-lands-later.md) | A merge that conflicts had stopped landed later |
| [studies-after-restore](studies-after-restore.md) | Partners' studies no longer merged home after a restore |
| [study-meets-pruned-remains](study-meets-pruned-remains.md) | A partner's study met a deletion that nobody made |
| [third-branch-hides-an-undo](third-branch-hides-an-undo.md) | After a quarantine, a merge passed over an undo of what both sides had merged |
| [twins-differ-across-copies](twins-differ-across-copies.md) | More ways in which a history differed from its twin |
| [twins-excuse-too-much](twins-excuse-too-much.md) | The twin histories excused too many missing conflicts |
| [twins-find-other-bases](twins-find-other-bases.md) | Merges with several bases depended on their order, and on pruning |
| [undone-deletion-loses-collected-links](undone-deletion-loses-collected-links.md) | An undone deletion did not give back the collected links to its entity |
| [undone-deletion-of-garbage](undone-deletion-of-garbage.md) | A merge did not pass on that the deletion of garbage was undone |
| [undone-deletion-on-two-routes](undone-deletion-on-two-routes.md) | An undone deletion still lost a collected link on other routes |
| [undone-edits-over-remains](undone-edits-over-remains.md) | What was undone under a collected id swayed later merges |
| [wide-source-is-read-shard-by-shard](wide-source-is-read-shard-by-shard.md) | A merge read a wide branch's changes one shard after another |
