# Bugs: sync and backup

| Entry | Bug |
| --- | --- |
| [a-third-of-the-partner-leads](a-third-of-the-partner-leads.md) | A third of a partner's nodes did all of a sync's work |
| [any-writer-deletes-a-mirror](any-writer-deletes-a-mirror.md) | Any writer could delete a mirror |
| [apply-of-an-incomplete-set](apply-of-an-incomplete-set.md) | No exit code told a script that a set of files was incomplete |
| [backup-beside-a-load](backup-beside-a-load.md) | Beside a load, backups hung, had too low a stamp, or left out a tag |
| [backup-hides-a-dead-sync](backup-hides-a-dead-sync.md) | A backup reset the metric that shows a dead sync |
| [backup-makes-lost-stamp-trusted](backup-makes-lost-stamp-trusted.md) | A backup made a lost stamp trusted again |
| [busy-node-gives-up-on-repository](busy-node-gives-up-on-repository.md) | A busy node gave up on a repository that it could reach |
| [chain-across-revival](chain-across-revival.md) | Backups from both sides of a revival did not restore together |
| [cluster-is-its-own-predecessor](cluster-is-its-own-predecessor.md) | A restore into the cluster that made the backup blocked its syncs and later restores |
| [copy-keeps-old-descent](copy-keeps-old-descent.md) | Copies of a tagged mirror did not learn of its source's restore |
| [cut-listing-empties-repository](cut-listing-empties-repository.md) | An S3 reply that is cut short makes `--keep` delete the chunks of listed backups |
| [damaged-index-admits-another-cluster](damaged-index-admits-another-cluster.md) | A damaged index lets another cluster take a repository over |
| [damaged-snapshot-travels](damaged-snapshot-travels.md) | A snapshot that a revival had damaged passed for whole elsewhere |
| [deleted-branch-ends-a-backup](deleted-branch-ends-a-backup.md) | A backup cannot finish if a branch is deleted meanwhile and retention passes |
| [deleted-fork-of-earlier-sync](deleted-fork-of-earlier-sync.md) | A deleted fork of an earlier sync came back unreadable |
| [deleted-name-hides-a-glob](deleted-name-hides-a-glob.md) | A deleted branch that was named like a glob stops the sync of all that it matches |
| [deleted-quarantine-stops-backups](deleted-quarantine-stops-backups.md) | A deleted branch in quarantine makes every backup fail |
| [deleted-tag-of-a-mirror](deleted-tag-of-a-mirror.md) | A transaction at a mirror's deleted tag loses its snapshot with the next sync |
| [digest-at-tag-before-rebase](digest-at-tag-before-rebase.md) | A digest at a tag from before a rebase expires |
| [drill-backs-up-first](drill-backs-up-first.md) | A cluster that was restored for a drill takes the repository over if it backs up first |
| [drill-buries-live-backups](drill-buries-live-backups.md) | A cluster that was restored for a drill buries the live one's backups |
| [dying-remover-strands-a-backup](dying-remover-strands-a-backup.md) | A `--keep` that dies in a race removes the base of a backup that succeeded |
| [export-after-revival-repeats-parent](export-after-revival-repeats-parent.md) | After a revival, a whole export carries the parent once for each older fork |
| [export-ends-a-backups-pins](export-ends-a-backups-pins.md) | An export that ended during a backup released the backup's snapshots |
| [export-since-of-mirrors](export-since-of-mirrors.md) | `sync --export --since` of mirrors wrote a set that could never be applied |
| [export-since-refused](export-since-refused.md) | An export was refused for a branch that the earlier one lacked |
| [failed-backup-stops-a-restore](failed-backup-stops-a-restore.md) | A plain restore is refused after a backup has failed in a race with `--keep` |
| [failed-exports-drop-the-base](failed-exports-drop-the-base.md) | Four failed exports made the source forget the last good one |
| [false-past-through-fork](false-past-through-fork.md) | A new fork in a restored cluster read a past that was never restored |
| [fork-of-mirror-moves-the-clock](fork-of-mirror-moves-the-clock.md) | A fork of a mirror moved the partner's clock |
| [full-backup-does-not-supersede-pattern](full-backup-does-not-supersede-pattern.md) | A full backup does not supersede one of a pattern from before a revival |
| [gap-hides-newest-backup](gap-hides-newest-backup.md) | A restore silently takes an older backup if an index is missing |
| [heir-cannot-prune](heir-cannot-prune.md) | A restored cluster does not prune mirrors that only its original has synced |
| [heir-lacks-unpinned-bases](heir-lacks-unpinned-bases.md) | A restored cluster doubts or refuses merges from bases that only retention kept (open) |
| [hung-disk-stalls-jobs](hung-disk-stalls-jobs.md) | One hung disk stalled backups and syncs |
| [keep-erases-chunks-without-an-index](keep-erases-chunks-without-an-index.md) | `--keep` erases a good backup's chunks while its index is away |
| [keep-trusts-a-damaged-chain](keep-trusts-a-damaged-chain.md) | `--keep` removes the last sound chain when the newer one is damaged |
| [keep-trusts-a-slow-clock](keep-trusts-a-slow-clock.md) | `--keep` removes a fresh chain that was made under a slow clock |
| [keep-trusts-one-clock](keep-trusts-one-clock.md) | `--keep` under a clock that is far ahead removes fresh backups |
| [labels-beyond-the-limit-stop-all-syncs](labels-beyond-the-limit-stop-all-syncs.md) | Labels beyond a partner's limit stopped all syncs |
| [large-versions-unrestorable](large-versions-unrestorable.md) | A prop that differed at many forks or tags made a backup unrestorable |
| [late-partner-diverts-chunks](late-partner-diverts-chunks.md) | A partner that was merely late sent chunks through the command |
| [leftovers-keep-the-repository-full](leftovers-keep-the-repository-full.md) | Once a failed backup has filled the repository, all later ones fail |
| [linked-folder-hides-backups](linked-folder-hides-backups.md) | A repository whose `indexes` is a symbolic link lists no backups |
| [listed-backup-lacks-chunks](listed-backup-lacks-chunks.md) | A backup was listed while its chunks lay elsewhere |
| [listener-under-a-monitor-crashes-the-jvm](listener-under-a-monitor-crashes-the-jvm.md) | A sync's listener ran under a monitor, and could crash the simulation's JVM |
| [listing-without-a-token](listing-without-a-token.md) | `restore` took an old backup from a listing that was cut short |
| [long-backup-loses-its-pins](long-backup-loses-its-pins.md) | A backup that takes over a day loses its snapshots |
| [long-chain-outgrows-the-heap](long-chain-outgrows-the-heap.md) | Hourly backups of thousands of forks run the command out of memory |
| [long-name-stops-other-mirrors](long-name-stops-other-mirrors.md) | One name with no room for the origin fails the sync of other branches |
| [lost-commits-in-hidden-copy](lost-commits-in-hidden-copy.md) | A partner merged lost commits away if no named mirror had them |
| [lost-history-replaces-mirror](lost-history-replaces-mirror.md) | A source that went back in time replaced mirrors unasked, by files or through a reused name |
| [main-restored-twice](main-restored-twice.md) | A later whole backup of main split main from its forks in a restore |
| [manifest-readable-by-all](manifest-readable-by-all.md) | A backup's manifest was readable by everyone |
| [merge-during-backup](merge-during-backup.md) | A merge during a backup's planning broke the chain |
| [mirror-read-before-its-check](mirror-read-before-its-check.md) | A partner that was put back served a mirror that lacked records |
| [name-hides-a-glob](name-hides-a-glob.md) | A branch that is named like a glob makes a sync skip all others |
| [often-written-prop-stalls-a-backup](often-written-prop-stalls-a-backup.md) | A backup stalled on one prop that was rewritten before each of thousands of forks |
| [old-backup-doubts-deletions](old-backup-doubts-deletions.md) | A branch that was restored alone from an old backup has false merge conflicts |
| [old-command-restores-new-backup](old-command-restores-new-backup.md) | The restore command of release 0.2.0 brought back deleted branches from newer backups |
| [old-pin-outlives-writers-syncs](old-pin-outlives-writers-syncs.md) | A writer's syncs never release the snapshot that 0.2.0 kept |
| [partial-backup-vouches-for-other-names](partial-backup-vouches-for-other-names.md) | A backup of one branch let a restored source replace other branches' mirrors |
| [partner-with-at-sign](partner-with-at-sign.md) | A partner with `@` in its name got a token that could never sync |
| [pick-brings-two-syncs](pick-brings-two-syncs.md) | Picking a mirror's sync also brings the one before it |
| [plain-backup-is-not-of-all](plain-backup-is-not-of-all.md) | A plain backup did not count as one of all branches |
| [profile-with-a-role](profile-with-a-role.md) | `backup` could not use an AWS profile that assumes a role |
| [protected-mirror-replaced](protected-mirror-replaced.md) | A partner's sync wrote and replaced a protected mirror |
| [prune-forgets-old-and-relayed-syncs](prune-forgets-old-and-relayed-syncs.md) | `sync --prune` leaves mirrors that were relayed, or last synced over 128 plans ago |
| [prune-ignores-protection](prune-ignores-protection.md) | `sync --prune` deletes a mirror that is protected for the user who syncs |
| [prune-takes-lost-commits](prune-takes-lost-commits.md) | `sync --prune` deletes a mirror that has commits which a revival lost |
| [purge-leaves-a-restores-copies](purge-leaves-a-restores-copies.md) | `branch purge` frees nothing of a branch that was restored alone |
| [racing-backup-undoes-full](racing-backup-undoes-full.md) | A backup that races `--full` makes later ones go on from the old chain |
| [rebase-loses-the-proof-of-a-deletion](rebase-loses-the-proof-of-a-deletion.md) | A rebased branch has false conflicts with its old backup |
| [receipts-of-a-vast-run](receipts-of-a-vast-run.md) | A vast first mirror filled the catalog |
| [refused-heir-disputes-nothing](refused-heir-disputes-nothing.md) | A drill's backup stays undisputed when the real recovery is refused |
| [refused-labels-stop-later-syncs](refused-labels-stop-later-syncs.md) | Labels that a partner had refused stopped its syncs also after they were removed |
| [relay-overwrites-lost-commits](relay-overwrites-lost-commits.md) | A relay overwrites a mirror that is ahead, without `--take-over` |
| [remembered-mark](remembered-mark.md) | A gateway trusted a mark that the shard had lost |
| [replaced-mirror-loses-base](replaced-mirror-loses-base.md) | A mirror that a restored cluster replaced lost its merge bases |
| [replaced-mirror-loses-tags](replaced-mirror-loses-tags.md) | A mirror that was replaced took the partner's tags with it |
| [replay-brings-a-pruned-mirror-back](replay-brings-a-pruned-mirror-back.md) | A replayed file brought a pruned mirror back |
| [rescue-after-copy-from-before-upgrade](rescue-after-copy-from-before-upgrade.md) | With a cold copy from before the upgrade, a rescue merged as no change |
| [rescue-without-a-witness](rescue-without-a-witness.md) | A merge that rescues lost commits from a partner is sometimes refused (open) |
| [rescued-commits-do-not-merge](rescued-commits-do-not-merge.md) | Commits that were rescued from a mirror did not merge home |
| [restore-drops-commit](restore-drops-commit.md) | A commit during the last step of a restore was lost |
| [restore-fills-the-disk](restore-fills-the-disk.md) | A restore that does not fit fills the disk |
| [restore-forgets-lost-history](restore-forgets-lost-history.md) | A restore forgot which copies hold a lost history |
| [restore-forgets-own-fork-point](restore-forgets-own-fork-point.md) | After a restore, a rebased branch cannot be read at its fork point |
| [restore-loses-tag-at-former-fork-point](restore-loses-tag-at-former-fork-point.md) | A restore loses a rebased branch's tag at its former fork point |
| [restore-replaces-an-emptied-main](restore-replaces-an-emptied-main.md) | A restore destroys the tags and the past of a `main` that was emptied |
| [restore-skips-a-backup-silently](restore-skips-a-backup-silently.md) | `restore` did not say that a backup of the chain was left out |
| [restore-skips-a-parent](restore-skips-a-parent.md) | A restore gives a fork another parent |
| [restored-alone-labels-and-merges](restored-alone-labels-and-merges.md) | A branch that was restored alone had later labels, and no merges |
| [restored-branch-ages-too-fast](restored-branch-ages-too-fast.md) | After a restore, entities are collected within their branch's own retention |
| [restored-branch-loses-its-base](restored-branch-loses-its-base.md) | After a full restore, a branch that had been restored alone has false conflicts |
| [restored-cluster-cannot-fork](restored-cluster-cannot-fork.md) | A restored cluster could not fork once its first `main` was gone |
| [restored-cluster-takes-newer-mirror](restored-cluster-takes-newer-mirror.md) | A restored cluster replaced a mirror that was ahead of it, unasked |
| [restored-forks-of-mirrors](restored-forks-of-mirrors.md) | Forks of two mirrors could not be merged after a restore |
| [restores-share-a-mirror](restores-share-a-mirror.md) | Two restores of one branch fail each other |
| [resumed-backup-blocks-all](resumed-backup-blocks-all.md) | A backup that could not be resumed blocked all later ones |
| [revived-mirror-stays-a-base](revived-mirror-stays-a-base.md) | After a revival on a partner, a merge took a damaged mirror for its base |
| [rival-histories](rival-histories.md) | A study from the time on a cold copy deleted the newer history's commits |
| [rollback-with-memory](rollback-with-memory.md) | After a rollback with memory, merges missed the lost history |
| [run-named-by-the-order-of-its-maps](run-named-by-the-order-of-its-maps.md) | A run's name depended on the order of its maps |
| [second-rescue-replays](second-rescue-replays.md) | A second study of a lost history brought its commits again |
| [skipped-folder-exits-with-0](skipped-folder-exits-with-0.md) | A restore that skips a middle `--out` folder succeeds with older branches |
| [snapshots-at-different-moments](snapshots-at-different-moments.md) | A merge undid a commit that fell between the snapshots of two nodes |
| [stale-mirror](stale-mirror.md) | A weak read of a mirror could be of any age, and reported 0 |
| [stamps-misorder-backups](stamps-misorder-backups.md) | After a backup under a clock that was ahead, a restore takes a stale backup |
| [store-error-ends-a-chain](store-error-ends-a-chain.md) | Four seconds of S3 errors turned an incremental backup into a full one |
| [streamed-forks-unreadable](streamed-forks-unreadable.md) | A cut-off node could not read the forks made just before the cut |
| [stuck-mirror-holds-up-its-partner](stuck-mirror-holds-up-its-partner.md) | A mirror on a lost shard held up its partner's other syncs |
| [sync-after-cold-copy](sync-after-cold-copy.md) | Syncs and backups built on a history that the source had lost |
| [sync-builds-on-revived-copy](sync-builds-on-revived-copy.md) | After a revival on a partner, syncs built on a copy that had lost records |
| [sync-gives-up-in-a-long-outage](sync-gives-up-in-a-long-outage.md) | A sync gives up if a cluster has no majority for two minutes |
| [sync-gives-up-under-crashes](sync-gives-up-under-crashes.md) | A sync gives up when two of the partner's nodes crash under one call |
| [sync-releases-anothers-pins](sync-releases-anothers-pins.md) | One sync released the snapshots of another that still ran |
| [tag-through-fork-of-mirror](tag-through-fork-of-mirror.md) | A tag on a fork, at an earlier stamp of its mirror, was lost |
| [take-over-after-a-fork](take-over-after-a-fork.md) | A take-over fails for good if a fork was synced first |
| [take-over-leaves-a-drill-undisputed](take-over-leaves-a-drill-undisputed.md) | After a direct take-over, a restore by time gave a drill's data |
| [take-over-settles-the-wrong-backups](take-over-settles-the-wrong-backups.md) | A take-over left its own earlier backups in dispute |
| [three-gaps-beside-deletions](three-gaps-beside-deletions.md) | Three gaps of backups and restores beside deletions (open) |
| [time-on-mirror-skips-a-sync](time-on-mirror-skips-a-sync.md) | A time on a mirror gives an older sync once the right one has expired |
| [transfers-cannot-back-off](transfers-cannot-back-off.md) | A sync resent its chunks over a slow line, and waited behind shards without a majority |
| [two-exports-share-a-file](two-exports-share-a-file.md) | An export reported success while its files held another snapshot |
| [undeleted-mirror-is-nameless](undeleted-mirror-is-nameless.md) | A replaced mirror that was undeleted is overwritten although it is ahead |
| [unfinished-load-holds-the-disk](unfinished-load-holds-the-disk.md) | Nothing frees what a restore or sync has loaded without finishing |
| [upgrade-after-crash-disowns-mirrors](upgrade-after-crash-disowns-mirrors.md) | An upgrade right after a crash disowned the partners' mirrors |
| [verify-gives-up](verify-gives-up.md) | `--verify` gave up in an outage, or when another sync had overtaken it |
| [waiting-set-is-dropped](waiting-set-is-dropped.md) | A waiting set is dropped before its base arrives |
| [writer-drops-pins](writer-drops-pins.md) | A writer could drop a partner's pins |
