# The journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and why the choice fell as it did.
An entry describes the code of its time, and says at its top if its design has since been replaced. The [manual](../README.md#manual) describes today's product,
and its [glossary](../docs/architecture.md#glossary) explains the words. "The customer" is the laboratory whose [night](../docs/performance.md#the-night) the store is built for.

## Transactions

| Entry | Subject |
| --- | --- |
| [commit-protocol](commit-protocol.md) | Eight mechanisms that the commit protocol does without |
| [layer-placement](layer-placement.md) | Why a fork starts on one shard, and is not spread over all |
| [lock-table](lock-table.md) | One table for readers' leases and commits' locks |
| [contention](contention.md) | Strong transactions that take turns at hot entities. *Replaced* |
| [conditions](conditions.md) | `require` and `add` on the leader, by the escrow method |
| [staged-commits](staged-commits.md) | Commits larger than memory, and limiting an entity's size without a read |
| [freshness](freshness.md) | When a weak snapshot may be stale |
| [reads-and-later-edits](reads-and-later-edits.md) | Which of its transaction's edits a read of several pages sees |

## The request path

| Entry | Subject |
| --- | --- |
| [fibers](fibers.md) | Continuations on event loops, against futures and virtual threads |
| [lanes-and-pages](lanes-and-pages.md) | Packed pages of records, and serving a request on one thread |
| [sockets-on-lanes](sockets-on-lanes.md) | Reading and writing sockets on the thread that does the work |
| [lean-path](lean-path.md) | Reads and commits as plain steps on one lane, and a write set that is packed once |
| [pace](pace.md) | When a lane gathers its work: clients say whether they wait |
| [batching](batching.md) | Finding out by trial whether batching pays. *Replaced* |
| [inherited-reads](inherited-reads.md) | Caching what forks inherit, and reading it ahead |
| [long-entities](long-entities.md) | Sending only the changes to a long list of links |
| [compiler](compiler.md) | What the JIT compiler costs a small node |
| [cold-nodes](cold-nodes.md) | Warming a new JVM before it leads busy shards |

## Overload and memory

| Entry | Subject |
| --- | --- |
| [overload](overload.md) | Keeping one leader's overload from spreading |
| [heap-budget](heap-budget.md) | One memory budget for all requests |
| [request-memory](request-memory.md) | Messages that are small on the wire and large in memory |
| [large-commits](large-commits.md) | Booking room for a large commit on its replicas |

## Replication

| Entry | Subject |
| --- | --- |
| [consensus](consensus.md) | Replacing the Raft library by a step function |
| [checking-consensus](checking-consensus.md) | Simulation, exhaustive search and planted bugs for that consensus |
| [vouching](vouching.md) | How a member may vote after a start, and how members change |
| [old-disks](old-disks.md) | Noticing a disk that was restored from an old copy |
| [snapshots](snapshots.md) | Sending a shard's state to a new replica |
| [revival](revival.md) | Starting a shard again from its last replica |
| [failover](failover.md) | Committing again within 2 s of a node's loss |
| [shared-log](shared-log.md) | One write-ahead log for all groups of a node |
| [entry-cost](entry-cost.md) | What a log entry cost under the Raft library. *Replaced* |
| [thrift](thrift.md) | What an entry costs in a quiet group, and for clients that wait |
| [rest](rest.md) | How idle shards move their stamps on without entries |
| [late-answers](late-answers.md) | That library's leaders on a starved host. *Replaced* |

## Storage

| Entry | Subject |
| --- | --- |
| [record-tables](record-tables.md) | Keeping the graph's records in tables of our own |
| [store](store.md) | RocksDB without its own log, and repacking content |
| [row-cache](row-cache.md) | One cache of rows, outside the heap |
| [damage-and-full-disks](damage-and-full-disks.md) | Scrubbing, repairing single replicas, and a reserve of disk space |
| [starting-afresh](starting-afresh.md) | How a node gives up its data and refills without an operator |

## The cluster

| Entry | Subject |
| --- | --- |
| [catalog](catalog.md) | Guarded updates on each node's copy of the catalog |
| [catalog-changes](catalog-changes.md) | Making each change to the catalog act once |
| [steward](steward.md) | Founding a cluster, and moving and splitting its shards |
| [packing](packing.md) | Packing forks on few leaders, and copysets |
| [branch-identity](branch-identity.md) | Why a handle never meets another branch |
| [deleted-names](deleted-names.md) | Who may say that a branch lives |
| [branch-ids](branch-ids.md) | Branch ids that splits do not use up |
| [unseen-time](unseen-time.md) | Why stops and leaps of the clock age nothing |
| [clock-eras](clock-eras.md) | The age of a weak read after the clock was set back |
| [who-and-how-much](who-and-how-much.md) | Commits' authors, branches' usage, and the last day's trouble |
| [revocation](revocation.md) | Revoking a token across a partition |

## Collection

| Entry | Subject |
| --- | --- |
| [mark](mark.md) | One traversal for all branches |
| [sweep](sweep.md) | Removing garbage in a strong transaction |
| [pruning](pruning.md) | Removing old versions through the log |
| [incremental-collection](incremental-collection.md) | Marks and pruning that read only what has changed |
| [background-work](background-work.md) | What collection costs the commits, and how it is paced |
| [quiet-background](quiet-background.md) | Marking, pruning and feeding the catalog less often |
| [kept-entities](kept-entities.md) | Entities that are roots of their own |

## Merge, sync and backup

| Entry | Subject |
| --- | --- |
| [differences](differences.md) | One way to find what differs between two snapshots |
| [merge](merge.md) | A merge of any size as one commit, and finding its base |
| [merge-and-collection](merge-and-collection.md) | Finding what a merge would cut off from `root` |
| [remains](remains.md) | Merging as if nothing had been collected |
| [commit-stamps](commit-stamps.md) | Why copies keep the stamps of commits, and pruning leaves a trace of the last |
| [global-snapshots](global-snapshots.md) | Merge bases across clusters and restores |
| [sync](sync.md) | Chunks as key ranges, and hashes as sums |
| [own-layer-hashes](own-layer-hashes.md) | Syncing a fork without looking up its parent |
| [backup-chains](backup-chains.md) | Backups that restore to exactly their own state |

## Clients and tools

| Entry | Subject |
| --- | --- |
| [client-failover](client-failover.md) | How a client survives its node |
| [client-cost](client-cost.md) | What a call costs the Java client |
| [frames](frames.md) | pandas frames, and many commits from one Python thread |
| [python-night](python-night.md) | Frames that cost what a fork has changed, and routing in Python |
| [python-exit](python-exit.md) | Finishing pipelined commits when Python exits |
| [corrected-tables](corrected-tables.md) | An import as the difference between its rows and the branch |
| [import](import.md) | An import with hashed keys and a checkpoint. *Replaced* |
| [console](console.md) | The web console's calls, latencies and drawing |
| [start-up](start-up.md) | Starting the command line sooner |

## Testing

| Entry | Subject |
| --- | --- |
| [simulation](simulation.md) | The seeded simulation, what it found, and the bugs planted in it |
| [fresh-seeds](fresh-seeds.md) | The simulation on seeds that no fix had seen |
| [fault-harness](fault-harness.md) | Judging the histories of real processes |
| [promise-check](promise-check.md) | The independent check of the promises, and what it found |
| [changed-tests](changed-tests.md) | Every test that was changed, and whether it stayed as strict |
| [libraries](libraries.md) | Our code, read against the source of its libraries |

## Measurements

| Entry | Subject |
| --- | --- |
| [roofline](roofline.md) | What a commit of the night costs, beside the hardware's limits |
| [measuring](measuring.md) | How the benchmark measures, and finds the highest rate |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the bug fixes cost, without faults and with a node killed |
| [past-performance](past-performance.md) | The figures of 0.1.0 and 0.2.0 on one machine, beside PostgreSQL's |
| [past-scale](past-scale.md) | The figures of 0.1.0 on up to 1,000 nodes |
| [scale](scale.md) | What broke in those runs, and how it was mended |
| [speed](speed.md) | The first profiles of the night. *Replaced* |
| [baseline](baseline.md) | The first commit that ran the whole night |

## Bugs

Each says who found it, how it showed, its cause, its fix with the cost, and its test. The [README](../README.md#known-issues) lists those that are open.

| Entry | Bug |
| --- | --- |
| [absence-rewritten-after-a-restart](bug-absence-rewritten-after-a-restart.md) | A short absence became a day long after a restart |
| [absent-founders](bug-absent-founders.md) | Nodes that had stopped became founders |
| [absent-replica-vouches-for-deleted-branch](bug-absent-replica-vouches-for-deleted-branch.md) | A replica that was thought absent vouched for a deleted branch |
| [add-conflicts-after-a-read](bug-add-conflicts-after-a-read.md) | An add conflicted if any read followed it |
| [age-across-eras](bug-age-across-eras.md) | A stale snapshot from an earlier era gave an age of 5 s, however old it was |
| [age-before-large-merge](bug-age-before-large-merge.md) | A read from before a large merge claimed to be the present |
| [aligned-name-fills-next-column](bug-aligned-name-fills-next-column.md) | An aligned name with a space filled the next column |
| [backup-makes-lost-stamp-trusted](bug-backup-makes-lost-stamp-trusted.md) | A backup made a lost stamp trusted again |
| [base-of-a-third-branch-is-not-synced](bug-base-of-a-third-branch-is-not-synced.md) | Merges on a partner were refused for want of a third branch's snapshot |
| [branch-of-another-cluster](bug-branch-of-another-cluster.md) | A `Branch` of another cluster stood for one of this cluster's |
| [busy-interpreter](bug-busy-interpreter.md) | A transaction expired while Python ran compiled code |
| [busy-record-stops-merge-and-check](bug-busy-record-stops-merge-and-check.md) | One often-written prop stopped merges and `check` |
| [cache-of-an-earlier-branch](bug-cache-of-an-earlier-branch.md) | A fork of the past could read the cache of an earlier branch |
| [call-sticks-to-frozen-node](bug-call-sticks-to-frozen-node.md) | A call stayed at a frozen node for its whole timeout |
| [carriage-return-swallows-row](bug-carriage-return-swallows-row.md) | A carriage return in a quoted last cell swallowed the next row |
| [chain-across-revival](bug-chain-across-revival.md) | Backups from both sides of a revival did not restore together |
| [check-beside-deleted-fork](bug-check-beside-deleted-fork.md) | `check` failed when an old fork was deleted meanwhile |
| [client-spends-the-callers-id](bug-client-spends-the-callers-id.md) | A client made the caller's own request id useless |
| [cluster-is-its-own-predecessor](bug-cluster-is-its-own-predecessor.md) | A restore into the cluster that made the backup blocked its syncs and later restores |
| [code-spelled-with-exponent](bug-code-spelled-with-exponent.md) | `--text-column` made the code 12345678 into 1.2345678E7 |
| [cold-nodes-under-overload](bug-cold-nodes-under-overload.md) | Cold nodes committed almost nothing under overload |
| [collected-link-hides-conflict](bug-collected-link-hides-conflict.md) | A change to a collected link was dropped without a conflict |
| [comments-parsed-as-table](bug-comments-parsed-as-table.md) | With `--comment`, a comment became the header or swallowed rows |
| [commit-after-slow-reply](bug-commit-after-slow-reply.md) | A commit after a slow reply was refused, and a late one outlasted its timeout |
| [compressible-shard-without-room](bug-compressible-shard-without-room.md) | A shard of compressible props never refills a disk that would hold it |
| [control-characters-printed-raw](bug-control-characters-printed-raw.md) | The command line printed line breaks and terminal escapes in names |
| [copies-without-room](bug-copies-without-room.md) | Copies without room filled the disk, or repeated for ever |
| [copy-hides-markers-in-its-parent](bug-copy-hides-markers-in-its-parent.md) | A merge from a mirror missed a base, and undid a change |
| [copy-keeps-old-descent](bug-copy-keeps-old-descent.md) | Copies of a tagged mirror did not learn of its source's restore |
| [crowd-at-one-entity](bug-crowd-at-one-entity.md) | A crowd of strong transactions at one entity was refused |
| [ctrl-c-drops-edits](bug-ctrl-c-drops-edits.md) | Ctrl-C dropped a transaction's edits, and the rest committed |
| [ctrl-c-hangs-exit](bug-ctrl-c-hangs-exit.md) | Ctrl-C in `commit_async` hung the exit |
| [damage-at-opening](bug-damage-at-opening.md) | Damage that the store met as it opened cost the whole node |
| [damaged-snapshot-travels](bug-damaged-snapshot-travels.md) | A snapshot that a revival had damaged passed for whole elsewhere |
| [dead-node-delays-garbage](bug-dead-node-delays-garbage.md) | A dead node delays all later garbage by 24 hours |
| [decimal-mark-of-another-file](bug-decimal-mark-of-another-file.md) | Another file's decimal point made 1.240 into 1.24 |
| [deep-fork-chain](bug-deep-fork-chain.md) | A long chain of forks halted nodes |
| [deep-request-halts-followers](bug-deep-request-halts-followers.md) | One deeply nested request halted the followers for good |
| [deleted-fork-of-earlier-sync](bug-deleted-fork-of-earlier-sync.md) | A deleted fork of an earlier sync came back unreadable |
| [deleted-wide-fork-read](bug-deleted-wide-fork-read.md) | A deleted fork on two shards still served strong reads |
| [deposed-leader-refuses](bug-deposed-leader-refuses.md) | A deposed leader refused commits from its old state |
| [digest-uses-first-tag](bug-digest-uses-first-tag.md) | `digest --at TAG` of several branches used the first one's tag for all |
| [drain-fills-the-disk](bug-drain-fills-the-disk.md) | Draining a stage could fill the disks to the last byte |
| [drained-stage-keeps-room](bug-drained-stage-keeps-room.md) | A drained stage kept its room |
| [dry-run-beside-a-drain](bug-dry-run-beside-a-drain.md) | A dry run listed live entities just after a large merge |
| [dry-run-lists-what-is-gone](bug-dry-run-lists-what-is-gone.md) | A dry run listed an entity that was gone |
| [edit-beside-a-drain-is-dropped](bug-edit-beside-a-drain-is-dropped.md) | An edit that undid part of a large merge was dropped by the next merge |
| [empty-list-of-writers-lifts-protection](bug-empty-list-of-writers-lifts-protection.md) | `branch protect --writers ,` lifted the protection |
| [encoding-garbles-utf8](bug-encoding-garbles-utf8.md) | `--encoding` for one file garbled the others |
| [end-loses-its-spelling](bug-end-loses-its-spelling.md) | The end 2.10 was stored as 2.1, and its corrected row kept the old link |
| [erased-branchs-id-drawn-again](bug-erased-branchs-id-drawn-again.md) | Backups and partners took a new branch for an erased one with its id |
| [export-after-revival-repeats-parent](bug-export-after-revival-repeats-parent.md) | After a revival, a whole export carries the parent once for each older fork |
| [export-ends-a-backups-pins](bug-export-ends-a-backups-pins.md) | An export that ended during a backup released the backup's snapshots |
| [export-since-of-mirrors](bug-export-since-of-mirrors.md) | `sync --export --since` of mirrors wrote a set that could never be applied |
| [export-since-refused](bug-export-since-refused.md) | An export was refused for a branch that the earlier one lacked |
| [failed-exports-drop-the-base](bug-failed-exports-drop-the-base.md) | Four failed exports made the source forget the last good one |
| [false-past-through-fork](bug-false-past-through-fork.md) | A new fork in a restored cluster read a past that was never restored |
| [first-row-misjudged](bug-first-row-misjudged.md) | A table's first row was dropped as a format row, or loaded although it held units |
| [flush-returns-early](bug-flush-returns-early.md) | A flush that overlapped another could return before its data was on disk |
| [folder-parts-skipped](bug-folder-parts-skipped.md) | Parts of a folder were skipped silently |
| [foreign-folder](bug-foreign-folder.md) | One folder of another cluster made the healthy nodes set their data aside |
| [fork-gets-a-lost-id](bug-fork-gets-a-lost-id.md) | After `revive`, a new fork showed the records of a lost one |
| [fork-of-mirror-moves-the-clock](bug-fork-of-mirror-moves-the-clock.md) | A fork of a mirror moves the partner's clock |
| [fork-without-root](bug-fork-without-root.md) | A fork from before the founding had no root |
| [forked-child-hangs-on-transaction](bug-forked-child-hangs-on-transaction.md) | A forked worker hung on its parent's open transaction |
| [former-holder-of-a-name](bug-former-holder-of-a-name.md) | A cut-off node gave a name's former holder to any client |
| [founding-anew-unexplained](bug-founding-anew-unexplained.md) | Founding anew with the same certificates failed without the cause |
| [frame-judges-props-by-another-snapshot](bug-frame-judges-props-by-another-snapshot.md) | A frame was refused for a prop that its own snapshot had |
| [frame-of-absent-prop](bug-frame-of-absent-prop.md) | A frame refused a prop that only other rows had |
| [frame-of-flagged-fork-halts-nodes](bug-frame-of-flagged-fork-halts-nodes.md) | A frame of a fork with flagged garbage halted every node |
| [from-fork-point-drops-change](bug-from-fork-point-drops-change.md) | `--from-fork-point` dropped a value that was put back |
| [full-accept-queue](bug-full-accept-queue.md) | A full accept queue passed for a partition |
| [full-backup-does-not-supersede-pattern](bug-full-backup-does-not-supersede-pattern.md) | A full backup does not supersede one of a pattern from before a revival |
| [gap-in-a-csv-list](bug-gap-in-a-csv-list.md) | A gap in a list of numbers shifted the series |
| [gzip-rest-dropped](bug-gzip-rest-dropped.md) | Rows after a gzip member were dropped |
| [half-closed-probe-unanswered](bug-half-closed-probe-unanswered.md) | A probe that shut its side got no answer from `/health` |
| [hand-made-link-with-key-0](bug-hand-made-link-with-key-0.md) | `--replace` removes a user's link whose key is `0` (open) |
| [handle-dead-after-undelete](bug-handle-dead-after-undelete.md) | The deleting client's handle stayed dead after an undeletion |
| [healthy-before-the-seal-is-renewed](bug-healthy-before-the-seal-is-renewed.md) | Healthy before the seal was renewed |
| [heartbeats-behind-backlog](bug-heartbeats-behind-backlog.md) | A lane with a backlog lost its leaderships |
| [heavy-commit-is-resent](bug-heavy-commit-is-resent.md) | A commit that was too heavy for a node was sent again until the timeout |
| [history-beside-a-drain](bug-history-beside-a-drain.md) | `history` skipped commits just after a large merge |
| [history-of-large-entity-refused](bug-history-of-large-entity-refused.md) | On a fork, even the last revision of a large entity is refused |
| [history-of-large-prop](bug-history-of-large-prop.md) | `history` was refused for a large prop that was often rewritten |
| [history-of-older-node-dated-1970](bug-history-of-older-node-dated-1970.md) | The Python client dated an earlier release's revisions 1970 |
| [http-forms-refused](bug-http-forms-refused.md) | The HTTP port refused forms of request that 0.2.0 answered |
| [huge-content-prints-trace](bug-huge-content-prints-trace.md) | `put --content` of a 3 GiB file printed a stack trace |
| [id-of-a-lost-fork](bug-id-of-a-lost-fork.md) | A new fork passed for the lost one whose id it had |
| [idle-client-learns-no-nodes](bug-idle-client-learns-no-nodes.md) | An idle client learned no new nodes once its node had restarted |
| [idle-cluster-refused-as-overloaded](bug-idle-cluster-refused-as-overloaded.md) | The Java client refused commits to an idle cluster as overloaded |
| [idle-connections-shut-out-health](bug-idle-connections-shut-out-health.md) | Idle connections shut everybody out of `/health` |
| [import-needs-its-note](bug-import-needs-its-note.md) | An interrupted import that adds links was refused on another machine |
| [import-removes-before-it-replaces](bug-import-removes-before-it-replaces.md) | An import removed old links, and was then refused or interrupted |
| [inspector-blocks-callback](bug-inspector-blocks-callback.md) | Java's inspector stalled the client from a callback |
| [interrupted-keyed-junctions](bug-interrupted-keyed-junctions.md) | An interrupted correction of keyed reaches between junctions was refused when it was run again |
| [iterators-lose-their-database](bug-iterators-lose-their-database.md) | `history` and `diff` lost their database |
| [java-listing-misses-edits-after-frame](bug-java-listing-misses-edits-after-frame.md) | Java's lazy listings missed the transaction's own edits after a frame |
| [java-run-misses-wrapped-conflict](bug-java-run-misses-wrapped-conflict.md) | Java's `run` did not retry a conflict that `join()` had wrapped |
| [java-unchecked-exceptions](bug-java-unchecked-exceptions.md) | An unchecked exception in the Java client dropped edits, or hung a call |
| [jobs-outside-the-budget](bug-jobs-outside-the-budget.md) | Sync, merges and collection took memory outside the budget |
| [joined-csv](bug-joined-csv.md) | CSV files that were joined end to end gave ghost ids, or lost a table |
| [joining-threads-hangs](bug-joining-threads-hangs.md) | A program that joined all its threads hung after `commit_async` |
| [json-integers-become-text](bug-json-integers-become-text.md) | Integers in JSON and Parquet became text |
| [json-prop-taken-for-target](bug-json-prop-taken-for-target.md) | A JSON row without `target` took its prop `to` for it |
| [junction-reach-takes-other-links](bug-junction-reach-takes-other-links.md) | A reach between junctions took another's link, and later removed it |
| [junction-reach-with-new-key](bug-junction-reach-with-new-key.md) | A reach between junctions doubled its link when its key was corrected |
| [junction-table-removes-hand-made-links](bug-junction-table-removes-hand-made-links.md) | `--replace-all` of reaches between junctions removed hand-made links |
| [junction-takes-link-of-another-type](bug-junction-takes-link-of-another-type.md) | A reach without its link took a user's link of another type |
| [kept-reads-outlive-revival](bug-kept-reads-outlive-revival.md) | What a client had kept showed lost commits after a revival |
| [key-respelled](bug-key-respelled.md) | A correction of the link with the key `1.0` added one with the key `1` |
| [keyed-river-link-of-unlisted-type](bug-keyed-river-link-of-unlisted-type.md) | A keyed river row left its old link if no row had that type any more |
| [keys-and-empty-parts-widen-replace](bug-keys-and-empty-parts-widen-replace.md) | One file's keys, or an empty part, made an import remove links that were not its own |
| [landed-merge-is-not-found](bug-landed-merge-is-not-found.md) | A large merge that had landed ended in `NotFound` |
| [large-commit-holds-a-lane](bug-large-commit-holds-a-lane.md) | The largest commits hold up their lanes |
| [large-deletes-refuse-each-other](bug-large-deletes-refuse-each-other.md) | Large deletes of unrelated entities refused each other |
| [large-merge-holds-its-target](bug-large-merge-holds-its-target.md) | A large merge made its target unavailable |
| [large-merge-overtaken-by-additions](bug-large-merge-overtaken-by-additions.md) | A large merge missed conflicts with what its target added meanwhile |
| [large-values-outside-the-budget](bug-large-values-outside-the-budget.md) | Readers of large entities ran a node with many cores out of memory |
| [large-versions-unrestorable](bug-large-versions-unrestorable.md) | A prop that differed at many forks or tags made a backup unrestorable |
| [late-commit](bug-late-commit.md) | A commit that had lain in a frozen node was begun afresh |
| [late-copies](bug-late-copies.md) | A late copy of a request undid a later call |
| [late-plan](bug-late-plan.md) | A late copy of a sync's plan brought back a forgotten partner |
| [later-write-loses](bug-later-write-loses.md) | A write lost to one that was acknowledged before it began |
| [limited-merge-removes-unselected-link](bug-limited-merge-removes-unselected-link.md) | A limited merge removed a link that was not selected |
| [links-saved-by-columns](bug-links-saved-by-columns.md) | Links that were saved by columns joined every source to every target |
| [locale-digits](bug-locale-digits.md) | A locale with other digits lost the log at every restart |
| [log-not-scrubbed](bug-log-not-scrubbed.md) | Nobody read the log until the next start |
| [long-lists-exhaust-heap](bug-long-lists-exhaust-heap.md) | A long list stopped the node in a merge, and in the console |
| [lost-commits-in-hidden-copy](bug-lost-commits-in-hidden-copy.md) | A partner merged lost commits away if no named mirror had them |
| [lost-history-replaces-mirror](bug-lost-history-replaces-mirror.md) | A source that went back in time replaced mirrors unasked, by files or through a reused name |
| [lost-majority-returns](bug-lost-majority-returns.md) | Lost nodes that return together serve the state from before a revival |
| [lost-output-exits-with-0](bug-lost-output-exits-with-0.md) | A result that could not be written was lost with exit code 0 |
| [main-restored-twice](bug-main-restored-twice.md) | A later whole backup of main split main from its forks in a restore |
| [manifest-readable-by-all](bug-manifest-readable-by-all.md) | A backup's manifest was readable by everyone |
| [many-conditions-freeze-a-lane](bug-many-conditions-freeze-a-lane.md) | Many conditions on one large entity froze a lane |
| [many-globs](bug-many-globs.md) | One call with many globs froze every node |
| [mark-misses-shared-entities](bug-mark-misses-shared-entities.md) | The mark missed what some forks share |
| [merge-loads-all-neighbours](bug-merge-loads-all-neighbours.md) | A merge of one entity ran nodes out of memory |
| [merge-of-large-entity-refused](bug-merge-of-large-entity-refused.md) | On a small heap, the merge of one large entity is refused |
| [merge-starves-on-busy-target](bug-merge-starves-on-busy-target.md) | A small merge into a busy branch never ended |
| [merge-waits-for-dead-opposite](bug-merge-waits-for-dead-opposite.md) | A merge waited minutes behind an opposite one whose node had died |
| [merge-without-room](bug-merge-without-room.md) | A large merge without room held its target for good |
| [missing-key-merges-links](bug-missing-key-merges-links.md) | Parallel rows whose key was `NA` became one link |
| [missing-locale-garbles-arguments](bug-missing-locale-garbles-arguments.md) | With a locale that the machine lacks, arguments were garbled |
| [moved-during-refill](bug-moved-during-refill.md) | A cluster that was moved during a refill never started |
| [moving-replica-vouches-for-deleted-branch](bug-moving-replica-vouches-for-deleted-branch.md) | A replica on the move vouched for a deleted branch |
| [na-as-type-and-end](bug-na-as-type-and-end.md) | R's `NA` became a type and an entity |
| [naive-pandas-timestamp](bug-naive-pandas-timestamp.md) | A `pandas.Timestamp` without a zone raised `TypeError` |
| [new-client-waits-for-frozen-node](bug-new-client-waits-for-frozen-node.md) | A new client got no weak read beside a frozen node |
| [notes-dir-under-up](bug-notes-dir-under-up.md) | `up` could not put the notes on another volume |
| [null-removes-dotted-props](bug-null-removes-dotted-props.md) | A null made `--replace` remove props with dotted names |
| [number-column-leaves-json-text](bug-number-column-leaves-json-text.md) | `--number-column` left text in JSON as it was |
| [old-command-restores-new-backup](bug-old-command-restores-new-backup.md) | The restore command of release 0.2.0 brought back deleted branches from newer backups |
| [old-folder-serves-revoked-token](bug-old-folder-serves-revoked-token.md) | A node on an old folder served reads to a revoked token |
| [old-imports-from-mirrors](bug-old-imports-from-mirrors.md) | Imports of release 0.1.0 stayed unkept if they came through a mirror |
| [old-imports-without-trace](bug-old-imports-without-trace.md) | The upgrade left some imports of release 0.1.0 unkept |
| [old-lists-and-tags](bug-old-lists-and-tags.md) | Lists of branches and tags came from an old copy |
| [old-nodes-increment-called-full](bug-old-nodes-increment-called-full.md) | The new command called an incremental backup of old nodes a full one |
| [old-pin-outlives-writers-syncs](bug-old-pin-outlives-writers-syncs.md) | A writer's syncs never release the snapshot that 0.2.0 kept |
| [one-broken-link](bug-one-broken-link.md) | With one broken link, calls were refused although a majority was in reach |
| [one-line-json-merges-rows](bug-one-line-json-merges-rows.md) | Two rows for one id were mixed if they stood on one line |
| [open-transaction-at-deleted-tag](bug-open-transaction-at-deleted-tag.md) | Deleting a tag ended the transactions that were open at it |
| [outcome-never-learned](bug-outcome-never-learned.md) | On a slow shard, a commit's outcome could never be learned |
| [owner-lifts-protection](bug-owner-lifts-protection.md) | An owner could lift a protection that shut it out |
| [parquet-empty-row-group](bug-parquet-empty-row-group.md) | Parquet with a list column was refused if a row group was empty |
| [partial-backup-vouches-for-other-names](bug-partial-backup-vouches-for-other-names.md) | A backup of one branch let a restored source replace other branches' mirrors |
| [partial-river-file-removes-channels](bug-partial-river-file-removes-channels.md) | `--update` and `--add` removed the other channels of a reach |
| [partner-with-at-sign](bug-partner-with-at-sign.md) | A partner with `@` in its name got a token that could never sync |
| [parts-override-each-other](bug-parts-override-each-other.md) | A partitioned table lost all but the last row of an id |
| [plain-backup-is-not-of-all](bug-plain-backup-is-not-of-all.md) | A plain backup did not count as one of all branches |
| [probe-fails-on-a-slow-machine](bug-probe-fails-on-a-slow-machine.md) | `probe reservoir` failed on a slow machine |
| [prop-named-bytes](bug-prop-named-bytes.md) | A lone prop named `$bytes` did not survive export and import |
| [protected-mirror-replaced](bug-protected-mirror-replaced.md) | A partner's sync wrote and replaced a protected mirror |
| [protection-ignored](bug-protection-ignored.md) | Commits landed on a branch after it was protected |
| [pruning-on-full-disk](bug-pruning-on-full-disk.md) | Deleted entities never left a full disk |
| [purged-fork-reads-as-parent](bug-purged-fork-reads-as-parent.md) | An open transaction on a purged fork read its parent |
| [put-beside-pruning-of-remains](bug-put-beside-pruning-of-remains.md) | A put failed if its id's remains went between two reads |
| [put-of-empty-content](bug-put-of-empty-content.md) | A put of empty content kept the old |
| [put-on-collected-id-wipes](bug-put-on-collected-id-wipes.md) | A put on a collected id made the merge wipe the target's entity |
| [puts-starve](bug-puts-starve.md) | Many puts never committed beside one writer |
| [quoted-blanks-dropped](bug-quoted-blanks-dropped.md) | A column of blanks in quotes was dropped |
| [receipts-of-a-vast-run](bug-receipts-of-a-vast-run.md) | A vast first mirror filled the catalog |
| [refill-beside-set-aside](bug-refill-beside-set-aside.md) | A node over half full cannot refill beside its set-aside data |
| [refusal-in-place-of-conflict](bug-refusal-in-place-of-conflict.md) | The loser of a race got a final error |
| [refusals-after-a-kill](bug-refusals-after-a-kill.md) | The Java client refused calls that a failover had only delayed |
| [removed-link-that-was-not-there](bug-removed-link-that-was-not-there.md) | `link --remove` claimed to have removed a link that was not there |
| [rename-hits-renamed-column](bug-rename-hits-renamed-column.md) | `--rename` and `--ignore-column` hit a column that had just been renamed |
| [repair-without-room](bug-repair-without-room.md) | A repair on a half-full disk never ended |
| [replaced-mirror-loses-base](bug-replaced-mirror-loses-base.md) | A mirror that a restored cluster replaced lost its merge bases |
| [replaced-mirror-loses-tags](bug-replaced-mirror-loses-tags.md) | A mirror that was replaced took the partner's tags with it |
| [replaced-witness-erases](bug-replaced-witness-erases.md) | A witness that had been replaced erased the commits that a rollback had lost |
| [request-crowds-itself-out](bug-request-crowds-itself-out.md) | A large request was told to try later on an idle node |
| [reroutes-misjudged](bug-reroutes-misjudged.md) | Merges misjudged which links were led elsewhere |
| [rescue-after-copy-from-before-upgrade](bug-rescue-after-copy-from-before-upgrade.md) | With a cold copy from before the upgrade, a rescue merged as no change |
| [rescued-commits-do-not-merge](bug-rescued-commits-do-not-merge.md) | Commits that were rescued from a mirror did not merge home |
| [resolve-after-close](bug-resolve-after-close.md) | `resolve()` could not answer once the database was closed |
| [restart-deadlock](bug-restart-deadlock.md) | A node that restarted could hang before it served |
| [restore-drops-commit](bug-restore-drops-commit.md) | A commit during the last step of a restore was lost |
| [restore-forgets-lost-history](bug-restore-forgets-lost-history.md) | A restore forgot which copies hold a lost history |
| [restore-skips-a-backup-silently](bug-restore-skips-a-backup-silently.md) | `restore` did not say that a backup of the chain was left out |
| [restored-cluster-cannot-fork](bug-restored-cluster-cannot-fork.md) | A restored cluster could not fork once its first `main` was gone |
| [restored-cluster-takes-newer-mirror](bug-restored-cluster-takes-newer-mirror.md) | A restored cluster replaced a mirror that was ahead of it, unasked |
| [restored-forks-of-mirrors](bug-restored-forks-of-mirrors.md) | Forks of two mirrors could not be merged after a restore |
| [restored-merge-trusts-lost-remains](bug-restored-merge-trusts-lost-remains.md) | A restored cluster took collected entities for deleted, if a partner's copy was the base |
| [restored-merges-differ](bug-restored-merges-differ.md) | Two kinds of merge differ after a restore |
| [restored-partner-doubts-a-deletion](bug-restored-partner-doubts-a-deletion.md) | A restored partner doubts a deletion that passes through a study (open) |
| [resumed-shard-goes-unheard](bug-resumed-shard-goes-unheard.md) | After a full stop, weak reads were refused and then stale although every shard ran |
| [returned-disk](bug-returned-disk.md) | A disk that came back was erased |
| [retyped-entity-loses-its-remains](bug-retyped-entity-loses-its-remains.md) | The remains of a retyped entity were pruned too early |
| [reused-commit-id](bug-reused-commit-id.md) | Two commits with one id were taken for one, or both acknowledged |
| [reused-id-blocks-merges](bug-reused-id-blocks-merges.md) | A fork of an old tag that drew an erased branch's id could not be merged |
| [reused-ids-in-merges](bug-reused-ids-in-merges.md) | An id that was used again after collection confused merges |
| [revival-brings-back-pruned](bug-revival-brings-back-pruned.md) | After `revive`, a deleted tag or branch comes back and is read wrongly |
| [revive-orphans-a-child](bug-revive-orphans-a-child.md) | After `revive`, the child of a split that the catalog missed cannot be reached |
| [revive-refuses-a-dropped-childs-parent](bug-revive-refuses-a-dropped-childs-parent.md) | `revive` refuses a shard whose child came and went unknown to the catalog |
| [revive-reports-its-plan](bug-revive-reports-its-plan.md) | `revive` said that a shard could not be revived, and revived it |
| [revived-catalog-forgets-a-run](bug-revived-catalog-forgets-a-run.md) | A partner's revived catalog forgot a run, whose records then showed in the mirror |
| [revived-mirror-stays-a-base](bug-revived-mirror-stays-a-base.md) | After a revival on a partner, a merge took a damaged mirror for its base |
| [revived-only-copy](bug-revived-only-copy.md) | A revived shard passed for one with all its replicas |
| [rival-histories](bug-rival-histories.md) | A study from the time on a cold copy deleted the newer history's commits |
| [rival-revivals](bug-rival-revivals.md) | A second revival that missed the first mixes two histories |
| [river-row-without-its-prop](bug-river-row-without-its-prop.md) | A corrected river row left its old link if the prop that named it was gone (partly open) |
| [river-takes-other-links](bug-river-takes-other-links.md) | A river table took other tables' links and users' props for its own |
| [rolled-back-volume](bug-rolled-back-volume.md) | A volume that was rolled back elected a log without acknowledged commits |
| [run-counts-computing-as-waiting](bug-run-counts-computing-as-waiting.md) | `run` did not retry a lost node after a long computation |
| [run-does-not-repeat-outrun-read](bug-run-does-not-repeat-outrun-read.md) | `run` did not repeat a weak read that a sweep had outrun |
| [run-named-by-the-order-of-its-maps](bug-run-named-by-the-order-of-its-maps.md) | A run's name depended on the order of its maps |
| [run-repeats-after-its-commit](bug-run-repeats-after-its-commit.md) | `run` repeated a function that had committed |
| [scrubbed-damage-stays](bug-scrubbed-damage-stays.md) | A damaged segment of the log stayed on a node that was cut off |
| [second-founding](bug-second-founding.md) | Seeds on new disks founded a second cluster |
| [second-header-of-same-width](bug-second-header-of-same-width.md) | A second header of the same width loaded as a row (partly open) |
| [second-rescue-replays](bug-second-rescue-replays.md) | A second study of a lost history brought its commits again |
| [segment-for-each-start](bug-segment-for-each-start.md) | Each short life left a segment behind |
| [set-and-add-are-refused](bug-set-and-add-are-refused.md) | Weak commits that set and add on the same entities were refused |
| [sets-depend-on-order](bug-sets-depend-on-order.md) | Sync files gave different results in different orders |
| [short-log](bug-short-log.md) | A node with the only copy served on from a short log |
| [short-time-to-live](bug-short-time-to-live.md) | A pause during a fork shortened its time to live |
| [skipped-split](bug-skipped-split.md) | A parent's snapshot erased the second copy of its child |
| [slow-line-taken-for-lost-node](bug-slow-line-taken-for-lost-node.md) | A slow line was taken for a lost node |
| [sparse-json-field-in-another-case](bug-sparse-json-field-in-another-case.md) | An option took the field `Q` in rows that lacked `q` |
| [split-at-an-unlisted-child](bug-split-at-an-unlisted-child.md) | After `revive`, a split at the start of an unlisted child makes a shard without data |
| [split-just-before-a-cut](bug-split-just-before-a-cut.md) | A node that was cut off just after a split served no reads of the new shard |
| [split-missed-by-revival](bug-split-missed-by-revival.md) | The child of a split that a revival missed kept its parent from coming back |
| [staged-commit-in-part](bug-staged-commit-in-part.md) | A large delete or sweep was applied in part |
| [stale-files-in-a-folder](bug-stale-files-in-a-folder.md) | A folder gave rows from backups and from files that Delta Lake had removed |
| [stale-mirror](bug-stale-mirror.md) | A weak read of a mirror could be of any age, and reported 0 |
| [stamp-lacks-an-unread-shard](bug-stamp-lacks-an-unread-shard.md) | A weak snapshot's stamp lacked old commits of a shard that it had not read |
| [stamp-of-an-earlier-era](bug-stamp-of-an-earlier-era.md) | After a restart on slow clocks, a weak snapshot's stamp lacked old commits and passed for fresh |
| [stamps-ahead-of-the-clock](bug-stamps-ahead-of-the-clock.md) | A new leader's stamps ran ahead of the other shards' |
| [stop-mark-in-emptied-folder](bug-stop-mark-in-emptied-folder.md) | A node that was stopped after its folder was emptied never started on it |
| [stopped-merge-lands-later](bug-stopped-merge-lands-later.md) | A merge that conflicts had stopped landed later |
| [store-made-anew](bug-store-made-anew.md) | A store without `CURRENT` was made anew and purged |
| [streamed-forks-unreadable](bug-streamed-forks-unreadable.md) | A cut-off node could not read the forks made just before the cut |
| [streams-learn-no-nodes](bug-streams-learn-no-nodes.md) | A Java client with several streams did not outlive its config's nodes |
| [studies-after-restore](bug-studies-after-restore.md) | Partners' studies no longer merged home after a restore |
| [study-meets-pruned-remains](bug-study-meets-pruned-remains.md) | A partner's study met a deletion that nobody made |
| [suspended-node](bug-suspended-node.md) | A suspended node served old snapshots as fresh |
| [sweep-harms-open-transactions](bug-sweep-harms-open-transactions.md) | Sweeps tore open snapshots, and took what had been read |
| [sweep-misses-a-new-node](bug-sweep-misses-a-new-node.md) | A sweep took what a transaction on a new node had read |
| [sync-after-cold-copy](bug-sync-after-cold-copy.md) | Syncs and backups built on a history that the source had lost |
| [sync-builds-on-revived-copy](bug-sync-builds-on-revived-copy.md) | After a revival on a partner, syncs built on a copy that had lost records |
| [table-crowds-itself-out](bug-table-crowds-itself-out.md) | A table of large entities was refused on an idle node |
| [table-of-absent-prop](bug-table-of-absent-prop.md) | `db.table` refused a prop that its own snapshot had |
| [table-written-back-retypes](bug-table-written-back-retypes.md) | One branch's rows of a table, written back, changed a number's type |
| [tag-taken-for-the-id](bug-tag-taken-for-the-id.md) | A field such as `gnis:id` replaced the id |
| [tag-through-fork-of-mirror](bug-tag-through-fork-of-mirror.md) | A tag on a fork, at an earlier stamp of its mirror, was lost |
| [time-of-a-revision](bug-time-of-a-revision.md) | A read at the time of a revision missed it |
| [torture-disk-faults-alone](bug-torture-disk-faults-alone.md) | `torture` met disk faults one at a time |
| [touched-garbage-stays](bug-touched-garbage-stays.md) | Inherited garbage stays in a fork whose edits left it unchanged |
| [twins-differ-across-copies](bug-twins-differ-across-copies.md) | More ways in which a history differed from its twin |
| [twins-find-other-bases](bug-twins-find-other-bases.md) | Merges with several bases depended on their order, and on pruning |
| [two-exports-share-a-file](bug-two-exports-share-a-file.md) | An export reported success while its files held another snapshot |
| [two-rivers-share-a-link](bug-two-rivers-share-a-link.md) | Correcting one river table removed a link that another still named (partly open) |
| [up-options-and-stopping](bug-up-options-and-stopping.md) | `up` kept options that had failed, and overlooked a stopping node |
| [upgrade-fills-disk](bug-upgrade-fills-disk.md) | The upgrade filled the disk with props that had been compressed |
| [usage-errors-exit-with-1](bug-usage-errors-exit-with-1.md) | Usage errors that a command found itself exited with 1 |
| [vacated-space](bug-vacated-space.md) | Replicas that left freed no space |
| [vast-cycle-stays](bug-vast-cycle-stays.md) | A garbage cycle whose ids do not fit in memory stays |
| [waiting-set-is-dropped](bug-waiting-set-is-dropped.md) | A waiting set is dropped before its base arrives |
| [weak-reads-in-a-partition](bug-weak-reads-in-a-partition.md) | Weak reads were refused in some partitions |
| [weak-snapshot-moves-back](bug-weak-snapshot-moves-back.md) | A weak snapshot moved back after the client had been told it |
| [wide-csv-refused](bug-wide-csv-refused.md) | A CSV of over 16,384 columns was refused with a false cause |
| [work-outlasts-its-right](bug-work-outlasts-its-right.md) | A merge that was denied still committed |
| [worker-loses-commits-after-thread](bug-worker-loses-commits-after-thread.md) | A pool's worker lost commits if another thread had used the pipeline first |
| [worker-misses-senders-commit](bug-worker-misses-senders-commit.md) | A worker that was given the `Database` missed the sender's commits |
| [write-frame-hides-unknown-pieces](bug-write-frame-hides-unknown-pieces.md) | `write_frame` hid commits that landed later |
| [writer-drops-pins](bug-writer-drops-pins.md) | A writer could drop a partner's pins |
