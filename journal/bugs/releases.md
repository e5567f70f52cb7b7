# All that earlier releases fixed

The changelog has a few lines for each release. These are the full lists, which also name the bugs that have no entry of their own.

## 0.3.2

### Fixed

Replication and disks:

- `revive` left the part of a shard unreachable that was split off without its catalog's knowledge. Such a part is now listed, also where an earlier release revived the cluster.
- After a second `revive` from a node that had missed the first, the two catalogs mixed, and nodes erased commits or halted.
- After `revive`, a new fork could get the id of one that the catalog had lost, and show its records.
- A replaced node erased commits that a rolled-back machine had lost, if that machine was down when it returned.

Backups and syncs:

- After a return to a cold copy, a backup could make the source trust a lost stamp again. The rescue's merge then left the lost commits out, and a sync left the mirror wrong.
- A restored source, a restored partner and a third cluster did not know which copies hold lost commits, and merged them away. A restored source also replaced such a mirror without `--take-over`.
- A mirror's snapshot that had lost records in a revival passed for whole in backups and on other clusters. Merges then deleted what it lacked, or brought back what had been deleted. That includes a fork of it that had merged a later sync before the revival.
- After a return to a cold copy, a fork of an old stamp could get the id of a lost fork. Merging the lost one's study into it then undid commits.
- After a time on a cold copy, a source could return to its newer backup or folders. A study from the time in between then merged the newer commits away. That merge is now refused.
- Past retention, `sync --export --since` was refused for a branch that the earlier export lacked, if a backup or sync had sent it.
- `sync --export --since` of mirrors sent only the changes of one that the earlier export lacked, and was refused if the mirrors were at different stamps.
- Four failed exports or backups made the source release the last good one. Its next `--since` was then refused, or sent everything.
- A new branch could, by rare chance, draw the id of an erased one. A restore of partial backups then dropped one of the two, and a merge between their mirrors removed entities.
- A running backup failed if an old tag was deleted and another export or backup ended meanwhile.

Merges and collection:

- A sweep could remove what a transaction had read on a node that had just joined.
- Just after a large merge, `history` could skip commits to a record that the merge had written.
- The staged copy of a large merge stayed on a quiet node's disk, and draining it could fill a disk to the last byte.
- Merges reported false conflicts on garbage that `main` had pruned after a partner's study had merged it. `main` now keeps the [remains](../../docs/reference/collection.md#remains) that it has sent, until the partner's older studies are deleted.
- A merge reported a false conflict if both sides had created a collected id again, and one had deleted its entity.
- A large merge with `--prefer` held its target if that kept writing a prop that was in conflict.
- A merge that conflicts had stopped could land later, from a node that had been frozen. A request's id now keeps its verdict for ten minutes, so a new try needs a new id.
- A merge dropped a change to a link without a conflict, if the target had collected the link's source and a user there had deleted its far end.

Reads, commits and access:

- A large merge that had committed ended in `NotFound` if its target was deleted before the client had heard.
- A node whose links came and went could vouch for a branch for 2 s after its deletion had returned.
- In a large cluster, a node that was frozen for ten minutes could pass for cut off, so that weak reads were stale.
- `run` gave up with `Unavailable` when a crowd of strong transactions queued for one entity. It now queues again.
- After a full stop, a broken link or a catalog that stayed down left weak reads refused for 15 s and then stale. With one replica, a node across a broken link could not commit.

Clients, import and the command line:

- An import could remove the other channels of a reach that splits, with `--update` or `--add`, and a user's link between junctions, with `--replace` or `--replace-all`.
- A keyed river row that changed its link's type could leave its old link.
- An import dropped a gap at the end of a list, and a renamed JSON field that took an ignored one's name. It loaded removed rows from one partition of a Delta Lake table.
- An import could take the wrong column: a tag such as `gnis:id` for the id, one that had just been renamed, or a JSON field in another case.
- An import misread two rows of one id on one line of JSON, links that were saved by columns, a doubtful decimal mark beside another file, a gap in a list,
  R's `NA` as a type or an end, codes that had become doubles, and UTF-8 beside a file that needed `--encoding`.
- `run` repeated a function that had committed, if another transaction of it then failed.
- `branch protect --writers ,` lifted the protection, and `link --remove` claimed to have removed a link that was not there.
- With `--replace`, a null in the column `flow` removed props such as `flow.max`. A partitioned table lost all but the last row of an id, and a reach between junctions could get two links.
- An import loaded stale rows from editors' backups and Delta Lake tables, a second header as a row, and an aligned name's second word as the next cell.
- A correction of the link with the key `1.0` added one with the key `1`. A JSON row without `target` took its prop `to` for it.
- `--number-column` left text in JSON and Parquet as it was, and a column of blanks in quotes was dropped.
- `diff`, merges and `rows` took a `Branch` of another cluster for one of their own.

## 0.3.1 and 0.3.0

### Fixed

Replication and disks:

- An acknowledged commit could be lost after a power cut if one disk lacked its last write, or when a folder was restored from a copy while a replica was moving.
- A shard could stop for good when one node lost its disk twice, or when a replica crashed during a move and the leader then failed.
- Damage that nobody read went unnoticed, and once read it cost the node all its data. Nodes now [scrub their stores](../../docs/reference/failures.md#damage), and fetch only the replicas that are hit.
- A filling disk could stop all replicas of a shard at once. Shards now refuse new data first, and go on serving reads and deletions.
- A replica whose snapshot took over a minute to load never caught up.
- A leader with a slow disk that was cut off from one follower kept leading, while its commits timed out.
- A node that was receiving a replica could halt needlessly after another came back with an old disk.
- A node that had lost its disk could not find its cluster if all other seeds were gone.
- Nodes in a locale with other digits, such as Persian or Arabic, lost their log at a restart. Their folders now open whole.
- After `revive`, lost nodes with a split that the survivor had missed never got that shard back.
- A node that had been replaced could erase the last copy of commits that a rolled-back machine had lost. It now halts with them.
- A disk that came back was erased although it was needed, and a missing `CURRENT`, manifest or log went unnoticed or cost the store. Such a node now refills, or stops and touches nothing if it has the only copy.
- A volume that was rolled back to a snapshot could outvote acknowledged commits. A folder of another cluster, and seeds on new disks, could displace or found a cluster.
- A flush of the store that overlapped another could return early. A crash just then left that node's store damaged.
- A node that restarted could deadlock before it served.
- A split that both followers had skipped left the new shard on one disk.
- A copy without room blocked repairs and starts. Replicas that left a node, and deleted entities on a full disk, freed no space, and restarts leaked log segments.
- `up` saved options that had failed, and left down a node that was still stopping.
- Deleting `data/log/seal-*`, to declare a folder current, had no effect after `chown -R`.
- Nodes that started together went on after 1.5 s without one that was slow to start, though it might hold commits that a rolled-back machine had lost. They now wait up to 30 s for it.
- A shard of compressible props or content never refilled a disk that would have held it. Damage to the log went unseen until the next start, which then gave up the node's data.
- `status` said healthy before a node trusted its restored or moved folder again, and a restart lengthened a node's past absence.

Reads, commits and access:

- Just after a change of leader, a later `set` or `keep` could lose to an earlier commit, and a client's stamps could fall.
- A large delete or sweep that was retried during a split was applied in part, and a commit that had lain in a frozen node could land after its client had left.
- A deposed leader, or a lost race, gave a false `NotFound`, `AlreadyExists` or `ConditionFailed`.
- `protect` did not stop commits on every node, merges under way, or a partner's syncs. Work under way outlived its revoked token, and a writer could release a partner's snapshots.
- Weak reads of a mirror could be of any age, and reported 0. Lists of branches and tags could be old, and a pause could shorten a fork's time to live.
- An edit just after a large merge or delete, which put back what that had changed, could be left out of `diff`, merges and syncs.
- A frame of a fork with many records of its own halted its node if the collector had flagged garbage there.
- After a restart on slow clocks, a weak snapshot's stamp could lack the last commits of a shard that was not read. Weak reads now [wait for all shards of their branch](../../docs/design/cluster.md#eras) after a full stop.
- After a revival on a partner, a merge could take a mirror that had lost records for its base, and drop changes. `gc run --dry-run` listed live entities just after a large merge.
- One deeply nested request halted two of three nodes for good. A cluster that holds such an entry now starts.
- Long chains of forks, thousands of globs, large entities in merges, syncs and `history`, and idle connections to the HTTP port could stop or stall a node.
- With one broken link, a node refused strong work. Many `put`s starved beside one writer, also on an entity with large props, and large deletes of unrelated entities refused each other.
- A strong read could be served by a leader that had just been deposed, or whose shard had just been split.
- After a restart on clocks that were slow or set back, or after a machine was suspended, a weak read could lack old commits and still report a small age.
- A read with `--at TIME` could miss commits made in the 2 s after an election or a restart. If no stamp holds exactly the commits up to that time, it is now refused.
- Overload on one leader spread to the whole cluster. A node now [queues new transactions](../../docs/reference/clients.md#when-a-node-is-overloaded), and clients stay with it.
- Large reads, frames and deletes could run a node out of memory, and so could very many forks. They now share [one budget](../../docs/reference/guarantees.md#overload), and wait or are refused.
- A list of millions of elements could run a node out of memory in a merge, or in the console.
- A transaction that was open at an old tag ended in `Expired` when the tag was deleted.
- A large merge kept its target from taking commits for as long as it was written. Its records are now staged first, which takes room for a third copy while it lasts.
- A large merge could miss an `unreachable` conflict, or pass the limit on props, because of what its target added while it ran.
- `check` and `digest` failed with `Expired` if an old fork was deleted while they ran.
- `check` compared only the newest versions of a record that had very many.
- Two commits with one id could lose each other's writes, or both be acknowledged.
- On a slow shard, `resolve()` might never answer.
- After a restart on slow clocks, a weak snapshot's stamp could lack old commits. A node that was cut off just after a split served no reads of the new shard.
- Many `add`s at once to entities on several shards could stall a branch for minutes, and end in `Unavailable` or `OutcomeUnknown`. At most 256 such commits on one prop are now undecided at a time, and further ones wait.
- A node that had not heard from the catalog for five minutes read a purged fork as its parent, and acknowledged commits to it.
- A client that connected just after its node's machine was suspended got a false `snapshot_age`. A new client of a node that is cut off now gets the greatest age.
- A lane that was half a second behind, as under several `check`s at once, lost its leaderships. Its heartbeats now overtake the backlog.
- Slow or cold nodes under overload committed almost nothing, and lost their leaders. A node now sends commits only as fast as their leaders take them up, and a shard holds at most 16,384 undecided ones.
- Many `put`s, `add`s or deletes of one entity in one transaction took quadratic time.
- A delayed copy of a request could undo `set_ttl` or `protect`, or delete a newer branch or tag of the same name. Every such change now acts once.
- `token revoke` reported success while a node that was cut off still accepted the token. A node on a restored folder served revoked tokens too.
- Forks that grew and split used up the branch ids.
- A node that was cut off while a shard moved to or from it went on serving a deleted branch. Deleting, undeleting or protecting a branch can now take about 2 s around a move of its shard.

Merges and backups:

- A merge could give another result after collection than without it, above all through mirrors and restores. Collected entities now keep their space as [remains](../../docs/reference/collection.md#remains) while another branch may need them.
- The collector took what a fork still reached after retyping it, what a fork of an old stamp reached, and what a transaction on a cut-off node had read, also when the cut came in the last steps of a sweep.
- Once a collected id was used again, a merge dropped links, props and content that equalled the old entity's, brought the old one's links back, or missed a conflict. A large `put` on such an id wiped the target's other props.
- The collector's removal of an entity that was merged in and then retyped passed for a user's deletion.
- Pruning could hide a commit that had only been undone, which changed a merge's bases.
- A `put` on a collected id made a merge wipe the target's entity, and `--from-fork-point` dropped changes. A busy target could starve a merge.
- A backup with a large prop that differed at many forks or tags could not be restored. `restore` could lose a commit to `main`, and a backup's `manifest` was readable by all.
- After a restore or a return to a cold copy, a sync could leave a mirror wrong, or move it back, and a mirror of that mirror could stay old. Sets of sync files could displace each other, and one that waited for its base could be dropped.
- A partner's tags were dropped with a mirror that a restored source, or a new branch of that name, took over.
- After a return to a cold copy, a fork of the mirror brought none of the lost commits home, and a merge of the mirror removed them from the fork.
- After a partner's catalog was revived, a mirror could show records of a sync that the catalog had lost.
- A partner's study of a superseded snapshot, or of a scenario that was since deleted, met a conflict with a deletion that nobody had made. The source now keeps the [remains](../../docs/reference/collection.md#remains) for it.
- `restore` mixed backups from before and after a return to a cold copy, and did not say when a backup of the chain was left out.
- In a restored cluster, forks read a false past, and partners' studies could not be merged home.
- A deleted fork of a study at an earlier sync's stamp came back unreadable, and stopped backups. A tag below a fork's start could make a whole restore fail.
- A backup of all branches, restored with a later whole one of `main`, lost tags and gave false conflicts.
- Merges on a partner, and of studies in a restored cluster, were refused for want of a base. Syncs now [carry those bases](../../docs/guide/sync.md#mirrors), and can be larger for it.
- After a revival on a partner, syncs built on copies that had lost records. A vast first sync or restore filled the catalog.
- A refused or interrupted `restore` left its data in the next one.
- A chain of backups could not be restored if a branch had been undeleted or had a name of over 502 bytes, and one taken with a glob brought deleted branches back.
- An incremental backup left out tags on earlier stamps, and a backup could hold commits from after its own stamp.
- After one start on a clock that was ahead, a cluster's backups were refused, and forks of its mirrors took no commit.
- What 0.1.0 had imported was collected after a restore, and in forks from before the upgrade.

Clients and tools:

- Importing a table again wiped props that had been added to its links, and two branches that corrected one link merged into two links. To remove such doubles, import the table with `--replace`.
- An import could skip rows silently: after a gzip member, behind a symbolic link, in joined files, and beside comments. It could remove old links and then be refused, and remove links that were not its own.
- A corrected river row removed a link that a second table still named. One that left an end such as `2.10`, which was stored as 2.1, could keep its old link.
- A corrected river row doubled its link if the reach's prop had been removed or renamed. An interrupted import was refused when it was run again on another machine.
- In a table with tabs or spaces between its cells, a carriage return in a quoted last cell lost that cell, and could swallow the next row.
- The Java client could refuse commits to an idle cluster as overloaded, if a burst had come before.
- Two exports to one folder mixed their files. A missing locale garbled arguments, and `digest --at TAG` used the first branch's tag for all.
- `write_frame` hid commits that could land later. Ctrl-C could drop part of a Python transaction, or hang the exit.
- `resolve()` could not answer after `close()`. A slow line passed for a lost node, a call could stay at a frozen one, and `run` did not retry after a long computation or, in Java, a wrapped conflict.
- A Python transaction expired while compiled code held the interpreter's lock, and an idle client learned no new nodes.
- In Java, `db.inspector()` in a callback stalled the client instead of throwing.
- A commit that was too heavy for a node was sent again until the timeout, and other transactions got its error.
- In Java, a read that threw an unchecked exception dropped the edits before it, a host name with an underscore hung a call, and a client with several streams could know only retired nodes.
- `db.table` was refused or timed out on an idle node if it read a large entity in several branches.
- Frames and `db.table` turned some integers into doubles, and lost stored NaNs.
- Python could lose `commit_async` commits when the program or a worker ended. It now waits for them, and logs errors that nobody has read.
- The Python client could fail to reach the third node when the link between the other two was broken.
- The console took a partly loaded table for an empty one, hid spaces and `-0.0` in diffs, and lost focus and searches at each refresh.

### Speed

[Performance](../../docs/reference/performance.md) and [Scale](../../docs/reference/scale.md) have the figures.

- Clients say whether they wait for each answer, and nodes batch only the work of those that do not.
- Reads of what forks inherit go to fewer nodes, which answer them in batches.
- A thread leads 40 new forks in place of 64, and a shard that fills one is split before it is moved.
- A commit's writes are encoded once, and most reads and commits are served in one step on the thread that has the replica.
- Records are kept in [tables of the store's own](../../docs/design/storage.md), and RocksDB holds only content and metadata. The row cache has half of `--store-mib`, not a third.
- A log entry goes at once only to the followers that its commit needs, so the others may trail by 250 ms more. Small writes to the log bypass the page cache.
- Idle shards [rest](../../docs/design/replication.md#quiescence): they have no heartbeats of their own, and log one entry a minute.
- The Python client keeps what forks inherit, in up to 256 MiB, so a fork's frames cost only what the fork has changed.
- `scan(type=)` and `entities_frame(type=)` [find a rare type](../../docs/reference/clients.md#finding-a-type) without reading the whole branch, and a strong transaction that does so no longer conflicts with every write.
- A strong read of many entities calls all of a branch's shards only when that is cheaper.
- A collection pass skips its traversal for one retention after it has found everything reachable. Busy shards prune less often, so their disk space can come back up to ten minutes later.
- Syncing forks is 2 to 2.5 times as fast.
- A first import takes about 40% longer, but its memory no longer grows with the files, and it refuses a bad file before it writes anything.
- After a restart, a replica waits 1.5 s for a peer that is down, and weak reads wait up to a second for their shards.

## 0.2.0

### Fixed

- A merge carried the collector's removals into its target. What the source collected now stays, and what the target collected comes back if the source needs it.
- A merge after a restore, or of a partner's fork of a mirror, could undo or drop changes. It now finds its true base.
- A merge could cut off what both sides reach. That is now a conflict of the kind `unreachable`.
- Deleting a headwater of an imported river got all below it collected. `import` now keeps what it loads.
- A backup lacked merge bases, tags, protection and times to live, and a restored cluster could not go on syncing to its partner.
- Syncs and backups left out commits that made no change, so a merge in the copy could miss a conflict that the original reports.
- A parent or merge base that was deleted between two backups came back twice, so a merge after the restore could report a false conflict or be refused.
- While the catalog was slow, a name could lead to the branch that had it before.
- A sync could silently skip a branch that had just taken a deleted one's name.
- A read sees exactly the edits made before it was called, also when it is pipelined over several pages.
- A call through the handle of a deleted branch raises `NotFound`, whatever has taken its name or id.
- A weak snapshot is over 5 s old, or lacks the client's own commits, only when the network cuts the client off.
- A folder that was restored over itself could lose acknowledged commits. After a failed sync, a restart trusted pages that were only in the cache.
- Time in which the cluster was stopped, and leaps of its clocks, no longer age anything.
- All NaNs are one value to `digest`, `diff` and `merge`. An `add` that would overflow a double is refused.
- `import` gives a number one id however it is spelled, types the parts of a table alike, matches `--null` to numbers, and refuses a file
  that can be read in two ways. From Parquet it keeps a pandas range index and partition columns, and refuses text that is not UTF-8.
- `put` and `link` keep `12E456` as text, and refuse `12E4`, which may be a code or a number.
- A reader could move a shard's clock ahead until its commits stopped.
- Compressed requests, entities with huge props, and the deletion or collection of millions of links could run a node out of memory.
- Repacking content stopped writes on small nodes, and needed 1.6 times the store's size.
- A token that was revoked during a partition could commit after the heal.
- `check` passed when it had met corruption.
- The Java client's shared stream ended with its first caller's gRPC `Context`, and its weak reads could miss its own merge.

### Faster

The [journal](../../journal/measurements/past-performance.md) has the figures. One case is slower: sixteen waiting clients get about two thirds of their former rate.

- New forks are packed on few lanes, and spread only when a lane or a disk runs out. Nodes form copysets, so each has few peers.
  Hot shards split however many cold ones there are.
- Consensus and sockets run on the lanes, and SOFAJRaft is gone. A strong read needs no disk.
- Rows and inherited records are cached outside the heap, within one budget for the node. Reads that need the disk leave the lane.
- A collection pass reads only what has changed since the last, and takes all the garbage that it finds. Large sweeps hold up commits far less.
- On nodes of one or two cores the JIT compiler inlines less. That takes a third of the compiling, and leaves warm lanes about an eighth slower.

## 0.1.0, second build

### Fixed

- A merge just after an election or a split could report false conflicts and, with `--prefer source`, undo commits of its target.
- After merges in both directions, the next could start from the wrong one, and drop a change.
- After two branches were merged into each other at the same moment, the next merge could report false conflicts, or
  drop or undo a change. Such merges now take turns.
- A merge of two forks that had both merged their parent could report false conflicts, or undo the parent's later changes.
- A merge could silently drop or undo a change that had come through a third branch, or whose base was no longer stored.
  It now [finds its base](../../docs/reference/merge.md#the-base) through any chain of merges made from this release on.
- A large merge could raise `Unavailable` and finish all the same. That is now `OutcomeUnknown`.
- A weak read could leave out the client's own commits after a stall of an eighth of its timeout, or while its node reached a
  shard's followers but not its leader.
- A merge whose request was held up could begin after its caller had left.
- A move or a retirement could hang for ever if the receiving node restarted during the copy.
- A node that was retired and stopped went on deferring collection, as a silent one does.
- `restore` brought back branches that had been deleted between two backups. It still does if the later one is of 0.1.0.
- If a branch was called `*`, `backup` and `check` took only that one.
- `restore` took a backup that had not finished.
- With one replica, a damaged node that was started without `--replicas 1` moved its only copy aside.
- Clocks that were wrong on one node after another could move the cluster's clock hours ahead, and so age data.
- A node restored from an old copy, while the members that knew better were down, could diverge unnoticed.
- A few very large commits at once could run nodes out of memory. The excess now waits or is refused.
- A `merge` whose request was sent again reported 0 changes.
- Health checks, open streams and replies that clients had not taken were not bounded.
- Connections were not bounded, so silent ones could use up a node's open files.
- The store kept a file open for every flush of content that it had read, until the node ran out of them.
- A change that was refused for too many streams raised `OutcomeUnknown`, and in Java so did one that was never sent.
- A request over the 96 MiB of a message ended the other transactions of its client, and raised `Unavailable`.
- A merge that failed kept its source's snapshot pinned.
- Strong transactions on busy entities could queue for many seconds, and the queue might never drain.
- Prepares left by a partition could keep a hot branch overloaded, even after its load had ended.
- A checkpoint could halt a leader that was sending old entries to a laggard.
- Erasing thousands of branches slowed reads until the next compaction.
- The Java client's retries waited for a thread of the JDK's common pool. It also refused calls that a failover had only delayed.
- `probe --client-cores` pinned the nodes of later probes too.

### Faster

- Commits and reads, import and collection: see the [journal](../../journal/measurements/past-performance.md).
- A repeated weak read of an entity with many links, by the Java client, costs about what has changed, and so does a write to it.
- A busy entity on a branch of several shards serves about twice as many strong transactions, and fewer are retried.
- A new cluster starts with a shard of forks for each lane, up to four a node. An existing one keeps its shards.
- A busy node gives collection and pruning a twelfth of a core each, so disk space comes back later under load.
