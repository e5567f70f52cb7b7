# Bugs: overload and memory

| Entry | Bug |
| --- | --- |
| [backup-of-a-full-catalog](backup-of-a-full-catalog.md) | A cluster within its limits could not be backed up, or restored, or lost two nodes trying |
| [backup-of-deleted-ancestors](backup-of-deleted-ancestors.md) | A backup of forks whose ancestors are deleted ended nodes |
| [branches-crowd-each-other-out](branches-crowd-each-other-out.md) | A query of many branches was refused for memory on an idle cluster |
| [budget-meets-the-guard](budget-meets-the-guard.md) | On a small heap, a request within its budget raised the alarm |
| [cold-nodes-under-overload](cold-nodes-under-overload.md) | Cold nodes committed almost nothing under overload |
| [controller-on-the-late-machine](controller-on-the-late-machine.md) | A late machine kept its leaders if the placement controller was on it |
| [crowd-at-a-hub-exhausts-heap](crowd-at-a-hub-exhausts-heap.md) | A crowd of strong readers of one hub killed a node |
| [crowd-at-one-entity](crowd-at-one-entity.md) | A crowd of strong transactions at one entity was refused |
| [crowd-of-deletions-exhausts-heap](crowd-of-deletions-exhausts-heap.md) | A crowd that deletes many branches ended two nodes |
| [crowd-of-listings-exhausts-heap](crowd-of-listings-exhausts-heap.md) | A crowd that lists labels or asks for usage ends the nodes |
| [crowd-of-readers-exhausts-heap](crowd-of-readers-exhausts-heap.md) | A crowd of readers killed the nodes with replies that were under way |
| [deep-fork-chain](deep-fork-chain.md) | A long chain of forks halted nodes |
| [deep-request-halts-followers](deep-request-halts-followers.md) | One deeply nested request halted the followers for good |
| [diff-of-a-busy-fork-exhausts-heap](diff-of-a-busy-fork-exhausts-heap.md) | One `diff` of a busy fork killed a majority |
| [dry-run-exhausts-heap](dry-run-exhausts-heap.md) | A collection's dry run ended a majority |
| [failed-move-drops-a-part](failed-move-drops-a-part.md) | A move that failed took a part of an image with it |
| [fatal-call-ends-two-nodes](fatal-call-ends-two-nodes.md) | A call that ends its node is sent to a second one, and can end a majority of three (open) |
| [fatal-call-goes-to-every-node](fatal-call-goes-to-every-node.md) | A client took a fatal call to every node |
| [first-rows-stall-a-lane](first-rows-stall-a-lane.md) | The first rows in a large cache held a lane for a second |
| [flood-of-large-commits](flood-of-large-commits.md) | A flood of large commits slows the other users |
| [forks-of-a-fork-exhaust-heap](forks-of-a-fork-exhaust-heap.md) | One commit on each of many forks of a fork killed the nodes |
| [frame-of-flagged-fork-halts-nodes](frame-of-flagged-fork-halts-nodes.md) | A frame of a fork with flagged garbage halted every node |
| [frames-of-a-fork-chain-exhaust-heap](frames-of-a-fork-chain-exhaust-heap.md) | Frames at the end of a chain of forks killed the nodes |
| [half-regions-exhaust-heap](half-regions-exhaust-heap.md) | A query over props of half a megabyte ended a majority |
| [heap-guard-blames-the-harmless](heap-guard-blames-the-harmless.md) | At a full heap, harmless scans and open transactions got a final error |
| [heartbeats-behind-backlog](heartbeats-behind-backlog.md) | A lane with a backlog lost its leaderships |
| [heavy-commit-is-resent](heavy-commit-is-resent.md) | A commit that was too heavy for a node was sent again until the timeout |
| [history-of-large-entity-refused](history-of-large-entity-refused.md) | On a fork, even the last revision of a large entity is refused |
| [history-of-large-prop](history-of-large-prop.md) | `history` was refused for a large prop that was often rewritten |
| [hot-shards-pass-from-machine-to-machine](hot-shards-pass-from-machine-to-machine.md) | Hot shards pass from one overloaded machine to the next; they still settle too slowly (open) |
| [idle-cluster-refused-as-overloaded](idle-cluster-refused-as-overloaded.md) | The Java client refused commits to an idle cluster as overloaded |
| [image-stays-broken-after-a-partition](image-stays-broken-after-a-partition.md) | An image stayed broken for a minute after a partition, and seven keepers scanned `main` |
| [jobs-outside-the-budget](jobs-outside-the-budget.md) | Sync, merges and collection took memory outside the budget |
| [jobs-read-unmetered](jobs-read-unmetered.md) | Some jobs hold memory that the budget does not count (open) |
| [large-commit-holds-a-lane](large-commit-holds-a-lane.md) | The largest commits hold up their lanes |
| [large-deletes-refuse-each-other](large-deletes-refuse-each-other.md) | Large deletes of unrelated entities refused each other |
| [large-values-outside-the-budget](large-values-outside-the-budget.md) | Readers of large entities ran a node with many cores out of memory |
| [long-lists-exhaust-heap](long-lists-exhaust-heap.md) | A long list stopped the node in a merge, and in the console |
| [long-lists-of-writers](long-lists-of-writers.md) | Long lists of writers ended all nodes |
| [many-conditions-freeze-a-lane](many-conditions-freeze-a-lane.md) | Many conditions on one large entity froze a lane |
| [merge-into-large-entities-exhausts-heap](merge-into-large-entities-exhausts-heap.md) | Merges into entities that were large only in the target ended a node |
| [merge-of-large-contents-starves](merge-of-large-contents-starves.md) | Merges of large contents starved themselves of memory |
| [merges-hold-uncounted-memory](merges-hold-uncounted-memory.md) | Merges held memory that the budget did not count |
| [one-user-keeps-others-out](one-user-keeps-others-out.md) | One reader could keep every other user out of a lane |
| [overfull-catalog-refuses-rebases](overfull-catalog-refuses-rebases.md) | A catalog over the new limit refused rebases and large merges |
| [overloaded-follower-passes-a-trial-by-luck](overloaded-follower-passes-a-trial-by-luck.md) | An overloaded follower passed a trial by luck, and was handed a shard |
| [owner-numbers-run-out](owner-numbers-run-out.md) | A busy follower would have halted when its row cache ran out of owner numbers |
| [passing-forks-drive-out-the-image](passing-forks-drive-out-the-image.md) | Passing forks drove the image off every node |
| [path-holds-a-page-for-each-step](path-holds-a-page-for-each-step.md) | A long path over parallel links ended a majority |
| [paused-client-keeps-memory](paused-client-keeps-memory.md) | A client that was paused in mid-upload kept its memory for good |
| [puts-starve](puts-starve.md) | Many puts never committed beside one writer |
| [query-crowds-itself-out](query-crowds-itself-out.md) | A query's large write was told to try later on an idle node |
| [refusals-after-a-kill](refusals-after-a-kill.md) | The Java client refused calls that a failover had only delayed |
| [request-crowds-itself-out](request-crowds-itself-out.md) | A large request was told to try later on an idle node |
| [request-outruns-the-guard](request-outruns-the-guard.md) | The heap's guard raced with the work that it judged |
| [reset-exhausts-heap](reset-exhausts-heap.md) | A reset of many links ended a majority |
| [resets-of-large-links-end-a-node](resets-of-large-links-end-a-node.md) | Resets of large links ended a node |
| [rows-of-a-load-exhaust-the-heap](rows-of-a-load-exhaust-the-heap.md) | The rows of a load ran nodes out of memory |
| [rules-and-waiting-sets-fill-the-catalog](rules-and-waiting-sets-fill-the-catalog.md) | Rules, and sync files that wait for their base, end the nodes at every start |
| [scan-columns-exhaust-heap](scan-columns-exhaust-heap.md) | One scan of long lists, or of one wide entity, ends a majority |
| [slow-culprit-escapes-its-verdict](slow-culprit-escapes-its-verdict.md) | A request that was slow to drop its memory escaped its verdict |
| [straggler-at-the-threshold](straggler-at-the-threshold.md) | A machine that sent late was not relieved while its delay was near the threshold |
| [strong-frame-cannot-commit](strong-frame-cannot-commit.md) | A strong transaction that had read a large frame could not commit |
| [stuck-job-keeps-its-place](stuck-job-keeps-its-place.md) | A stuck job held up all others of its kind |
| [stuck-shard-locks-the-others](stuck-shard-locks-the-others.md) | A stuck shard kept records of other shards locked |
| [sync-that-removes-large-values](sync-that-removes-large-values.md) | A sync that removes a large value from each of many forks ends the partner's nodes |
| [table-crowds-itself-out](table-crowds-itself-out.md) | A table of large entities was refused on an idle node |
| [tests-that-passed-by-their-seeds](tests-that-passed-by-their-seeds.md) | Two placement tests passed only by their seeds (open) |
| [tiny-values-exhaust-heap](tiny-values-exhaust-heap.md) | A list of millions of empty maps ended every node |
| [undeletions-overfill-the-catalog](undeletions-overfill-the-catalog.md) | Undeletions filled the catalog until it could not be backed up |
| [walk-with-limit-stalls-a-node](walk-with-limit-stalls-a-node.md) | A traversal with a limit stalled its node for 20 s |
| [watch-decodes-what-it-drops](watch-decodes-what-it-drops.md) | A watch over appends to a long series stalled the cluster |
| [watch-fetches-what-it-drops](watch-fetches-what-it-drops.md) | A watch made room for large records that it would drop |
| [wide-commit-stops-writes](wide-commit-stops-writes.md) | A wide commit stopped all writes when its gateway died |
| [wrong-estimate-ends-a-node](wrong-estimate-ends-a-node.md) | Any wrong estimate of memory ended a node |
