# Bugs: transactions, snapshots and time

| Entry | Bug |
| --- | --- |
| [add-conflicts-after-a-read](add-conflicts-after-a-read.md) | An add conflicted if any read followed it |
| [age-across-eras](age-across-eras.md) | A stale snapshot from an earlier era gave an age of 5 s, however old it was |
| [age-before-large-merge](age-before-large-merge.md) | A read from before a large merge claimed to be the present |
| [already-exists-for-an-absent-entity](already-exists-for-an-absent-entity.md) | `AlreadyExists` was raised for an entity that never existed |
| [catalog-member-without-a-seat](catalog-member-without-a-seat.md) | The side with the catalog could not commit after a restart |
| [commit-waits-for-each-lease-in-turn](commit-waits-for-each-lease-in-turn.md) | A commit of several entities starved behind readers |
| [deposed-leader-refuses](deposed-leader-refuses.md) | A deposed leader refused commits from its old state |
| [edit-beside-a-drain-is-dropped](edit-beside-a-drain-is-dropped.md) | An edit that undid part of a large merge was dropped by the next merge |
| [gateway-and-shard-lost](gateway-and-shard-lost.md) | A commit that loses its gateway and a shard keeps its locks |
| [history-beside-a-drain](history-beside-a-drain.md) | `history` skipped commits just after a large merge |
| [late-commit](late-commit.md) | A commit that had lain in a frozen node was begun afresh |
| [later-write-loses](later-write-loses.md) | A write lost to one that was acknowledged before it began |
| [no-names-or-mirrors-while-replicas-wait](no-names-or-mirrors-while-replicas-wait.md) | Names and mirrors gave no weak reads while replicas waited after a boot |
| [old-nodes-increment-called-full](old-nodes-increment-called-full.md) | The new command called an incremental backup of old nodes a full one |
| [outcome-never-learned](outcome-never-learned.md) | On a slow shard, a commit's outcome could never be learned |
| [reader-conflicts-after-a-split](reader-conflicts-after-a-split.md) | A strong reader conflicted if its branch was split under its first read |
| [refilled-part-denied-a-large-entity](refilled-part-denied-a-large-entity.md) | A refilled part of an image could deny a large entity |
| [refusal-in-place-of-conflict](refusal-in-place-of-conflict.md) | The loser of a race got a final error |
| [repeated-decision-hides-an-add](repeated-decision-hides-an-add.md) | A repeated decision hid an add from a strong read |
| [reused-commit-id](reused-commit-id.md) | Two commits with one id were taken for one, or both acknowledged |
| [roster-missed-a-large-prop](roster-missed-a-large-prop.md) | A blind set could pass the limit on props, where a roster had missed a large one |
| [search-beside-a-drain](search-beside-a-drain.md) | A search for a rare type missed its conflict with a large merge |
| [set-and-add-are-refused](set-and-add-are-refused.md) | Weak commits that set and add on the same entities were refused |
| [sets-depend-on-order](sets-depend-on-order.md) | Sync files gave different results in different orders |
| [staged-commit-in-part](staged-commit-in-part.md) | A large delete or sweep was applied in part |
| [stamp-lacks-an-unread-shard](stamp-lacks-an-unread-shard.md) | A weak snapshot's stamp lacked old commits of a shard that it had not read |
| [stamp-of-an-earlier-era](stamp-of-an-earlier-era.md) | After a restart on slow clocks, a weak snapshot's stamp lacked old commits and passed for fresh |
| [stamps-ahead-of-the-clock](stamps-ahead-of-the-clock.md) | A new leader's stamps ran ahead of the other shards' |
| [steady-stamp-given-up-beside-a-detour](steady-stamp-given-up-beside-a-detour.md) | A strong reader conflicted in a partial cut |
| [still-linked-by-nothing](still-linked-by-nothing.md) | `StillLinked` named a link that could not be made |
| [strong-snapshot-trails-a-commit](strong-snapshot-trails-a-commit.md) | A strong snapshot's stamp lay below an acknowledged commit |
| [suspended-node](suspended-node.md) | A suspended node served old snapshots as fresh |
| [suspended-together](suspended-together.md) | A client that was suspended with its node is told too low an age |
| [weak-put-queues-behind-strong-readers](weak-put-queues-behind-strong-readers.md) | A weak `put` was refused while strong transactions queued for its entity |
| [weak-reads-in-a-partition](weak-reads-in-a-partition.md) | Weak reads were refused in some partitions |
| [weak-run-fails-in-a-split](weak-run-fails-in-a-split.md) | A weak `run` failed throughout a split of five nodes |
| [weak-scan-of-a-wide-branch-in-a-partition](weak-scan-of-a-wide-branch-in-a-partition.md) | A cut-off node refused every weak scan of a wide branch |
| [weak-snapshot-moves-back](weak-snapshot-moves-back.md) | A weak snapshot moved back after the client had been told it |
| [weak-transaction-fails-in-a-split](weak-transaction-fails-in-a-split.md) | A weak transaction outside `run` fails throughout a split |
