# Bugs: branches, tags and rights

| Entry | Bug |
| --- | --- |
| [absent-replica-vouches-for-deleted-branch](absent-replica-vouches-for-deleted-branch.md) | A replica that was thought absent vouched for a deleted branch |
| [byte-order-mark-in-credentials](byte-order-mark-in-credentials.md) | A byte-order mark spoiled a host's credentials |
| [cache-of-an-earlier-branch](cache-of-an-earlier-branch.md) | A fork of the past could read the cache of an earlier branch |
| [check-beside-deleted-fork](check-beside-deleted-fork.md) | `check` failed when an old fork was deleted meanwhile |
| [console-calls-a-rebased-past-deleted](console-calls-a-rebased-past-deleted.md) | The console called a rebased branch's past deleted |
| [cut-off-node-keeps-a-token](cut-off-node-keeps-a-token.md) | A node that is cut off accepts a revoked token |
| [deleted-tag-from-before-a-rebase](deleted-tag-from-before-a-rebase.md) | An open transaction lost its snapshot with a tag from before a rebase |
| [deleted-wide-fork-read](deleted-wide-fork-read.md) | A deleted fork on two shards still served strong reads |
| [empty-forks-take-the-image](empty-forks-take-the-image.md) | Forks of an empty past took the image from the night's forks |
| [empty-list-of-writers-lifts-protection](empty-list-of-writers-lifts-protection.md) | `branch protect --writers ,` lifted the protection |
| [ended-layer-answers-for-later-stamps](ended-layer-answers-for-later-stamps.md) | A replaced or deleted layer answered for stamps after its end |
| [entity-log-misplaces-a-rebase](entity-log-misplaces-a-rebase.md) | An entity's log listed a rebase for the wrong entities |
| [erased-branchs-id-drawn-again](erased-branchs-id-drawn-again.md) | Backups and partners took a new branch for an erased one with its id |
| [expired-branch-takes-commits](expired-branch-takes-commits.md) | A branch took commits after its expiry had been seen |
| [first-token-after-an-upgrade](first-token-after-an-upgrade.md) | An upgraded cluster kept the admin's token on its first host |
| [first-token-on-a-host](first-token-on-a-host.md) | The first host kept the admin's token |
| [fork-point-of-a-rebased-branch](fork-point-of-a-rebased-branch.md) | A rebased branch's fork point showed the replaced branch, and then expired |
| [fork-points-of-a-chain](fork-points-of-a-chain.md) | Looking for many forks took the square of a chain's length |
| [fork-without-root](fork-without-root.md) | A fork from before the founding had no root |
| [former-holder-of-a-name](former-holder-of-a-name.md) | A cut-off node gave a name's former holder to any client |
| [handle-dead-after-undelete](handle-dead-after-undelete.md) | The deleting client's handle stayed dead after an undeletion |
| [history-after-a-rebase](history-after-a-rebase.md) | After a rebase, history named whoever rebased as the author of others' changes |
| [history-authors-within-own-retention](history-authors-within-own-retention.md) | History dropped its authors within a branch's own retention |
| [inherited-rebase-is-expired](inherited-rebase-is-expired.md) | A fork could not show or revert a rebase that it inherited |
| [late-copies](late-copies.md) | A late copy of a request undid a later call |
| [late-plan](late-plan.md) | A late copy of a sync's plan brought back a forgotten partner |
| [late-retention](late-retention.md) | A late change of retention undid a later one |
| [long-reads-need-the-catalog](long-reads-need-the-catalog.md) | Digests, logs and rows needed the catalog |
| [moving-replica-vouches-for-deleted-branch](moving-replica-vouches-for-deleted-branch.md) | A replica on the move vouched for a deleted branch |
| [old-folder-serves-revoked-token](old-folder-serves-revoked-token.md) | A node on an old folder served reads to a revoked token |
| [open-transaction-at-deleted-tag](open-transaction-at-deleted-tag.md) | Deleting a tag ended the transactions that were open at it |
| [owner-lifts-protection](owner-lifts-protection.md) | An owner could lift a protection that shut it out |
| [protection-ignored](protection-ignored.md) | Commits landed on a branch after it was protected |
| [purge-leaves-copies-of-a-rebased-branch](purge-leaves-copies-of-a-rebased-branch.md) | A purge left copies of a rebased branch |
| [purge-of-a-rebased-branch](purge-of-a-rebased-branch.md) | Purge and undelete took a replaced branch for a deleted one |
| [purged-fork-reads-as-parent](purged-fork-reads-as-parent.md) | An open transaction on a purged fork read its parent |
| [quota-counts-others-content](quota-counts-others-content.md) | A quota charged a user for others' content |
| [quota-counts-pruned-records](quota-counts-pruned-records.md) | A user who deleted her entities stayed over her quota |
| [quota-forgets-tags-at-a-rebase](quota-forgets-tags-at-a-rebase.md) | What tags kept stopped counting at a rebase |
| [resumed-machine-keeps-a-token](resumed-machine-keeps-a-token.md) | A machine that resumes with its memory accepts a revoked token |
| [retired-node-vouches-for-tokens](retired-node-vouches-for-tokens.md) | A rolled-back node accepted a revoked token on the word of a retired node |
| [retired-nodes-key](retired-nodes-key.md) | A retired node's key stays that of a member |
| [short-time-to-live](short-time-to-live.md) | A pause during a fork shortened its time to live |
| [watch-skips-commits-before-a-rebase](watch-skips-commits-before-a-rebase.md) | A resumed watch skipped the commits before a rebase |
| [work-outlasts-its-right](work-outlasts-its-right.md) | A merge that was denied still committed |
