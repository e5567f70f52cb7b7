# Bugs: branches, tags and rights

| Entry | Bug |
| --- | --- |
| [absent-replica-vouches-for-deleted-branch](absent-replica-vouches-for-deleted-branch.md) | A replica that was thought absent vouched for a deleted branch |
| [cache-of-an-earlier-branch](cache-of-an-earlier-branch.md) | A fork of the past could read the cache of an earlier branch |
| [check-beside-deleted-fork](check-beside-deleted-fork.md) | `check` failed when an old fork was deleted meanwhile |
| [deleted-wide-fork-read](deleted-wide-fork-read.md) | A deleted fork on two shards still served strong reads |
| [empty-list-of-writers-lifts-protection](empty-list-of-writers-lifts-protection.md) | `branch protect --writers ,` lifted the protection |
| [erased-branchs-id-drawn-again](erased-branchs-id-drawn-again.md) | Backups and partners took a new branch for an erased one with its id |
| [first-token-on-a-host](first-token-on-a-host.md) | The first host kept the admin's token |
| [fork-without-root](fork-without-root.md) | A fork from before the founding had no root |
| [former-holder-of-a-name](former-holder-of-a-name.md) | A cut-off node gave a name's former holder to any client |
| [handle-dead-after-undelete](handle-dead-after-undelete.md) | The deleting client's handle stayed dead after an undeletion |
| [late-copies](late-copies.md) | A late copy of a request undid a later call |
| [late-plan](late-plan.md) | A late copy of a sync's plan brought back a forgotten partner |
| [moving-replica-vouches-for-deleted-branch](moving-replica-vouches-for-deleted-branch.md) | A replica on the move vouched for a deleted branch |
| [old-folder-serves-revoked-token](old-folder-serves-revoked-token.md) | A node on an old folder served reads to a revoked token |
| [open-transaction-at-deleted-tag](open-transaction-at-deleted-tag.md) | Deleting a tag ended the transactions that were open at it |
| [owner-lifts-protection](owner-lifts-protection.md) | An owner could lift a protection that shut it out |
| [protection-ignored](protection-ignored.md) | Commits landed on a branch after it was protected |
| [purged-fork-reads-as-parent](purged-fork-reads-as-parent.md) | An open transaction on a purged fork read its parent |
| [short-time-to-live](short-time-to-live.md) | A pause during a fork shortened its time to live |
| [work-outlasts-its-right](work-outlasts-its-right.md) | A merge that was denied still committed |
