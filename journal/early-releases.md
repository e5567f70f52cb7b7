# What releases up to 0.3.1 brought

These lists stood in the changelog. [Every fix](bugs/releases.md) is listed separately.

## 0.3.1 and 0.3.0

### Fixed

- Acknowledged commits could be lost after a power cut, a restored folder or a rolled-back volume.
- Damage and full disks could stop a shard. Nodes now [scrub their stores](../docs/reference/failures.md#damage), and refuse new data first.
- A change of leader or a split could reorder writes, apply a large delete in part, or give a false refusal.
- Weak reads could be older than they said, and `protect` and `token revoke` did not hold on every node.
- Large reads, frames, deletes and merges could run a node out of memory. They now share [one budget](../docs/reference/guarantees.md#overload).
- A merge could give another result after collection than without it. Collected entities now keep their space as [remains](../docs/reference/collection.md#remains) while another branch may need them.
- Chains of backups could be refused, or restore another state than their own.
- An import could skip rows silently, wipe props of links, or double links. To remove such doubles, import the table with `--replace`.
- Python could lose `commit_async` commits at its exit, and Ctrl-C could drop part of a transaction.

### Added

- `revive` starts a shard again from its last replica when its majority is [gone for good](../docs/reference/failures.md#a-lost-majority).
- `diff` and `merge` can be limited to [some types or props](../docs/guide/compare-and-merge.md#some-types-or-props).
- Branches have [owners](../docs/guide/branches.md#owners). `branch delete` takes a glob, `branch purge` frees a deleted branch's space at once, and `branch usage` shows each branch's size, rate and last write.
- The `OutcomeUnknown` of a fork, a deletion or a similar change can be [resolved](../docs/guide/branches.md#when-something-fails), also with `branchgraph resolve`.
- `status` shows what fills each disk, replicas under repair, background jobs that keep failing, and the last day's trouble. `status --top N` lists the busiest and the largest branches.
- `history` names each commit's author, and marks revisions that may stand for several old commits. The console shows outgoing and stalled syncs.
- `import --update` corrects the links that a file lists, and leaves the others. Import also reads nested lists in JSON, lists of targets, Parquet durations and NumPy's headers.
- Frames take dates and times, and a Python `Branch` can be passed to a worker process.
- `node --inherited-kib` sizes the cache of what forks inherit.
- [Metrics](../docs/guide/operations.md#monitoring) for lag, leaders, elections, failing jobs, spare disk space, scrubs, write stalls, remote reads, and the age of the last pass and sync. `request_bytes` now covers all the memory of clients' requests.
- The workloads `real-night.json` and `packed.json`, the field `cache_share`, and the result `remote_reads_per_commit`.
- The faults `rot`, `wipe-twice`, `lost-write` and `kill-in-move` in `torture`.
- `./test` runs its parts side by side on 8 cores or more, and `./test PART` runs one.

### Speed

- Syncing forks is 2 to 2.5 times as fast, a fork's frames cost Python only what the fork has changed, and `scan(type=)` [finds a rare type](../docs/reference/clients.md#finding-a-type) without reading the whole branch.
- A first import takes about 40% longer, but its memory no longer grows with the files.
- Busy shards prune less often, so their disk space can come back up to ten minutes later.

## 0.2.0

### Fixed

- A merge carried the collector's removals into its target, could start from a wrong base after a restore or a sync, and could cut off what both sides reach.
- Deleting a headwater of an imported river got all below it collected.
- A backup lacked merge bases, tags, protection and times to live.
- A name or a handle could lead to another branch than the one meant.
- A folder that was restored over itself could lose acknowledged commits.
- Stops and leaps of the clocks aged data, and a token that was revoked in a partition could commit after the heal.
- Compressed requests, huge props and large deletions could run a node out of memory.

### Added

- An entity can be *kept*, which makes it a root of its own: `branchgraph keep` and `release`, `tx.keep`, `tx.release` and `entity.kept`.
- `gc run --dry-run` lists what is unreachable but not yet due, and `gc status` shows what recent passes removed.
- `require` and `ConditionFailed` in both clients. With `add` it takes from a reservoir in one request, which holds no lock for the client.
- Python reads and writes pandas frames (`entities_frame`, `links_frame`, `set_frame`, `write_frame`), and has `links=True`,
  `traverse_links` and `commit_async`. Both clients have `delete` with `detach`, and learn the cluster's nodes.
- A node whose messages take 30 ms longer than its peers' hands over its leaderships, and `status` names it.
- `snapshot_age` in Python, and `snapshotAge()` and `Traversal.alsoFrom` in Java.
- `import` reads aligned columns, USGS RDB tables, Spark's quotes, rivers that split, nested and binary Parquet columns, and folders of parts.
  It can replace what a table loaded before, and name or leave out columns.
- `certs --replace-authority` replaces the authority of a running cluster.
- `torture promises` checks every promise on real nodes. In `torture`'s output, `availability` is now `timeouts` and `partition_reads`.
- `bench` counts every stored edit, and has the fields `separate_clients`, `gc_every_seconds`, `strong.one_request` and `weak_edit.added_links_max`.
  Its collection passes start every 15 s; `gc_every_seconds=0` runs them back to back as before.
- `probe reservoir`, `sweep`, `ring` and `hub`.

### Speed

- Forks are packed on few lanes, and a collection pass reads only what has changed. Sixteen waiting clients get about two thirds of their former rate.

## 0.1.0, second build

### Fixed

- Merges could start from a wrong base, and then drop or undo changes.
- A weak read could leave out the client's own commits.
- `restore` brought back deleted branches, and took an unfinished backup.
- A node that was restored from an old copy could diverge unnoticed.
- Large commits, idle connections and untaken replies could exhaust a node's memory or open files.

### Added

- `merge` is atomic at any size, shows progress, and survives the node that drives it.
- An interrupted `import` resumes.
- `status` names moves, splits and retirements that are overdue, and its first line counts a healthy cluster's problems.
- `partner list` and `partner forget` show and release the snapshots that are kept for sync partners and exports.
- A cluster can split shards for ever; the limit of 16,383 is on those that exist at one time.
- A node that starts into a busy cluster warms up before it takes shards, and hot shards split sooner.
- A killed leader is replaced at once, and a busy frozen one after 0.6 s.
- `Get.held`, `Found.changes` and `Reply.links_version`, with which a client can keep long lists of links.
- `Reply.better_lane`, the header `branchgraph-lane` and `Problem.overloaded`, for authors of clients.
- `probe pass`, `probe sync`, `torture --faults full-disk`, and the metrics `request_bytes` and `reply_bytes`.

### Speed

- Commits, reads, import and collection are faster. A busy node limits its collection and pruning, so disk space comes back later under load.

## Upgrade steps

These stood in the manual's page on upgrading, which keeps the steps for the cluster.

### Imports of release 0.1.0

Every entity that release 0.1.0 stored becomes kept, because its imports cannot be told from what programs wrote.
Use `release` on those that should be collected.

A pass marks them before it removes anything, and `gc run` returns when that is done. This happens once in each branch that has them: after an upgrade,
after a restore of that release's backup, and in a fork of an older tag or of a mirror. A merge from such a mirror keeps the entities that it brings.
A fork from before the upgrade gets a record of its own for each entity, so delete finished scenarios before you upgrade.

A cluster that has run release 0.2.0 in between is not marked again. That release kept only what was created up to the last `contains` link from `root` with the key `0`.
Use `keep` for imports that came after that link, and for imported entities whose type had been changed.

### To 0.3.1 and 0.3.0

From 0.3.0: take a backup, stop all nodes, replace the program, and start them. Then read the lists for scripts, programs and imports. From earlier releases, follow all the steps below.

The cluster:

1. Upgrade each sync partner before the cluster that syncs to it.
2. Take a backup, with the program that the nodes run; the new one refuses nodes from before 0.3.0. It is the only way back, since earlier releases refuse a folder that this one has opened.
3. Check the disks. A node now keeps a [reserve](../docs/reference/failures.md#a-disk-that-fills) free: 0.5 to 2.5 GiB plus a sixteenth of its store, and at most a quarter of the disk.
   With less than that, the cluster takes no new data. Props and links also take 20 to 40% more room than before; content takes the same.
4. Check the heaps. A node needs 8 KiB of heap for each branch, and now starts with half of its heap limit allocated.
5. If the cluster holds data that 0.1.0 imported, delete the forks that you no longer need. Each remaining one gets a record for every imported entity.
6. Stop all nodes, and replace the program. If you wrote your own systemd unit or container, give it `TimeoutStopSec=120`, since a node now waits up to 60 s for open transactions,
   and a writable [`--notes-dir`](../docs/reference/failures.md#notes) on another volume than its data.
7. Start the nodes. The first start takes longer, because each node moves its records into a [new kind of file](../docs/guide/upgrading.md#data-of-earlier-releases) before it serves, at about 1.3 million a second.
   It checks its room first. If it refuses, the earlier release still starts.
8. Upgrade the clients. Those of 0.1.0 are refused with "upgrade the client". Today's clients need nodes of 0.4.0 or later, so keep the old ones until the nodes are upgraded. Upgrade the command line too, since older ones may not restore new backups.
9. Every entity that 0.1.0 wrote is now kept, since its imports may have left no trace. `release` those that should be collected. If the cluster has run 0.2.0 in between, see [which imports to keep by hand](#imports-of-release-010).
10. If a mirror is protected, add the user whose token syncs it to its writers. The snapshots that 0.2.0 kept for a partner pass to the user who next syncs the branch there, who can then release them.

Operators:

- `retire` a node that is gone for good. A silent one holds back garbage and old versions for 24 hours, not 150 s.
- After a restore, a revival or a return to a cold copy, a mirror that is ahead refuses the sync, and the files of an export. Sync or export once with `--take-over`. The same may be needed for a partner that was forgotten or restored,
  and to use a name again whose branch was the last that 0.2.0 sent, and was erased before the upgrade.
- To found a new cluster with the same certificates at the same addresses, delete the first seed's `member-*` note before you start it. Its log names the file.
  Otherwise it waits for the old cluster, and `up` fails and says so.
- With one replica, a node whose folder was put back from an older copy exits with 70, and names the files to delete if that is meant.
- When the leader of an idle shard is killed, its commits resume after up to 1.9 s. Orderly stops do not wait.

Scripts:

- The modules have moved. The archive is now in `tools/cli/target`, and the Java client is built with `-pl clients/java`. Both bear the release's version.
- `status` exits with 1 when a shard lacks a replica, a disk is full or an only copy is damaged. Under `set -e`, poll it with `status --json || true`.
- `token revoke` fails while a node is down, and names that node. The token stays revoked. Run the command again once the node is back or retired.
- `down` on a cluster of one node waits up to 30 s for open transactions, not 5.
- `gc run` reports 0 `workers` and `links` for a pass that needed no traversal. `gc run --dry-run` always counts them.
- A fork belongs to the user who made it, so a job that deletes or undeletes other users' forks, sets their time to live or deletes their tags needs an admin's token. Forks from before the upgrade have no owner.
- The first `backup --since` makes a full backup, so leave room for one. Backups no longer contain `branches.json`.
- `--since` must be the stamp of an earlier export, sync or backup.
- Bad usage that a command finds itself exits with 2, not 1. A result that cannot be written, also into a closed pipe, exits with 1.
- `history` prints six digits of the second, and text output escapes control characters in names.
- `merge --from-fork-point` reports `unsure` conflicts for what may have been merged and put back, so without `--prefer` it may now stop.
- `restore` refuses an unfinished backup even if its file `unfinished` was deleted, and a new backup without its `manifest`. `sync --apply` loads what such a folder has, as mirrors.

Programs:

- A request that needs more than 5/8 of a node's heap raises `InvalidArgument`. With 512 MiB, a `set_frame` of 99,000 rows may have five columns.
  Use `write_frame`, split the transaction, or raise the heap.
- An edit that changes nothing, such as a `put` of the same values, counts as a write, and so keeps its entity from being collected for another retention.
- After an upgrade from 0.1.0, fetch `Branch` objects again: nodes refuse the handles that it gave out. Resolve unknown outcomes before the upgrade.
- `add` refuses a NaN.
- A read at a time, not a stamp, is refused [near a jump of the wall clocks](../docs/design/cluster.md#times-that-you-see-and-give). The error names the times or stamps that work.
- One call takes at most 100,000 names and globs, and the console's JSON calls refuse a reply of over a 32nd of the heap. Ask for less at a time.
- A weak transaction that reads garbage just as it is swept raises `Expired`. The new clients' `run` repeats it.
- Lists of branches and tags, and `at=` with a tag, need the catalog. On a node that is cut off, give `at=` a stamp.
- In Python, `put(content=b"")` empties the content, and `write_frame` raises `OutcomeUnknown` if any of its commits has no known outcome.
- In Python, asking a frame or `db.table` for a prop that nothing on the branch has raises `InvalidArgument`. Pass `missing_ok=True` to get an empty column.
- In Python, a prop that is an integer in some rows and a double in others is read as `float64`, no longer as `object`.

Programs that speak gRPC themselves:

- Send a branch's `generation` wherever you send its id. A request without it is refused.
- Always follow `props_cursor` and `unfinished` in replies. The fields that asked for them, `Begin.pages_props` and `Commit.resumable`, are gone.
- Set `Requests.patient` unless a caller waits for one answer before it sends its next request. Nodes batch only such requests, so without it a program costs them more processor time.
- Set `Requests.now` to be safe from late commits and suspended nodes, and then send a commit again if it is answered as `unfinished`. Set `Commit.own_last` to have stamps rise under wrong clocks.
- A commit whose id another has is refused. If your ids are unique by construction, set `Commit.id_is_new`; otherwise each commit waits for that check.
- A weak snapshot no longer drops back after the first reply, unless the request sets `snapshot_unseen`.
- A request may be nested 32 levels deep. In a reply of `Snapshots`, a list of over 16 ancestors may end at one that an earlier list has; join them.
- A `CreateToken` that is sent again without a ticket is refused, and no longer replaces the first token. Revoke that, and create another.
- To have a fork, a deletion or a similar call act only once, send it with a ticket, as [`changes.proto`](../api/src/main/proto/branchgraph/v1/changes.proto) describes.

Merges:

- The first merge of two branches from before the upgrade may report conflicts that say `deleted or collected`: the source lacks an entity, and the old data does not say whether a user or the
  collector removed it. Look at `diff`. `--prefer target` keeps those entities, and `--prefer source` deletes them.
- If both sides have pointed one imported link at different targets, that is now a conflict. It used to leave both links.

Imports:

- The columns of a river table, a file that is given as both `--entities` and `--links`, now become props of the entities only. If a program reads one from the links, pass `--link-column NAME`.
- A link without a `key` column now gets the key `0`, and parallel ones `0-1`, `0-2` and so on. A link that an earlier release imported gets such a key when an import changes it, so do not store its old key.
- If a row has an id that is neither end of its link, that id is now the link's key.
- A column takes the type that the branch already has for that prop, so a word among stored numbers is refused. Pass `--text-column` or `--number-column` to change the type.
- `--replace` also removes a prop whose JSON field is null, or missing where other rows have it.
- `--replace` refuses a file that seems to hold [only the changed rows](../docs/guide/import.md#importing-a-corrected-table). Pass `--update`, or list the unchanged links too.
- An id that 0.1.0 loaded as `4e+05` now stays so, also with `--replace`. To make it `400000`, pass `--replace-all` and `--number-column` for the columns of ids.
- Parquet decimals that would lose digits, and pandas periods, are refused. Pass `--text-column`, or `--number-column` to round.
- A river table needs `--add` or `--replace` if [the branch does not show](../docs/guide/import.md#importing-a-corrected-table) whether a link is its own. That includes a row that gives up a link with props from elsewhere,
  and an outlet that has another table's link of the same type, with no props of its own.
- A river's row that gives its link another type needs `--update` or `--replace`. A row that spells the header in another case or order, and a table in a folder whose name begins with `_`, are refused.
- A river's row is refused if the branch does not show whether a link of its reach is [its own or another table's](../docs/guide/import.md#importing-a-corrected-table). Pass `--add` to keep that link, or `--replace` to remove it.
- A river's column of ends that has a fraction such as `2.10` gives text props. Pass `--number-column` to keep doubles.
- Rows are sorted in Java's temporary folder, which needs several times the size of the files.

### To 0.2.0

The cluster:

- Upgrade each sync partner first. Then stop all nodes, replace the program, and start them again. Never start 0.1.0 on those folders afterwards.
- Run `branchgraph gc run`, which marks what 0.1.0 imported as [kept](#imports-of-release-010), so that it is never collected. That page lists two kinds of import that it cannot recognize.
- Python's `ssl` from 3.13 refuses the certificates of 0.1.0. If you need it, [replace the authority](../docs/guide/security.md#replacing-the-authority).
- Move a stopped node's folder, or change its owner or mode, only while the other nodes are up, or on all nodes at once. The node takes its folder for a restored copy, and waits for its peers.
- A cluster of six nodes or more copies replicas in the background, to form [copysets](../docs/design/cluster.md#copysets), unless it was founded with `balance=false`.
- A busy shard is split only once its thread is overloaded. To split it sooner, call `SplitShard`.
- The default heap is 30% of memory, not 40%, since the caches are now outside it. `BRANCHGRAPH_JAVA_OPTS=-XX:MaxRAMPercentage=40` restores it.
- Nodes open more connections to each other. On large nodes, check the limit on [open files](../docs/reference/resources.md#sizing).
- `check` exits with 1 while a node is down. Have scripts wait until `status` says healthy.

Programs:

- A weak read on an overloaded or frozen cluster raises `Unavailable`, where it used to return an old snapshot. Retry it, or pass `at=` to read the past.
- A strong read of a busy entity raises `Unavailable` once it has queued for half of its timeout.
- In Python, a process that was forked from a connected one cannot connect. Start workers with `multiprocessing.get_context("spawn")`.
- `links_from`, `links_to` and `scan` no longer show edits that are made after the call. Call them after the edits that they should see.
- The props of an entity or link may take 16 MiB and number 50,000. Put larger values in content. An entity that is larger already can be read, shrunk and deleted.
- A time to live no longer runs while the cluster is stopped.
- The digest changes for a graph that holds NumPy's 0/0 or another unusual NaN, or an entity with over 32 MiB of props. Compare those only between upgraded clusters.
- In Java, the record `Entity` has a fifth component, `kept`, and `ImportOptions.decimalComma` is now `decimalMark`. In gRPC, `Begin.first_try` is now `fresh_only`.

Merges and backups:

- A merge of two branches with no common history is refused. Pass `--allow-unrelated` to merge them as before.
- Backups and syncs of 0.1.0 did not record merges. So the first merge between two branches that came from them may be refused. Look at `diff`, and pass `--from-fork-point` once.
- Take a new full backup. After a restore of 0.1.0's incremental ones, a merge can report a false conflict.
- Give each `backup` a new folder, and do not `sync --export` into one that holds a backup.

Imports:

- To have an imported graph collected, unlink it from `root` and also run `branchgraph release --connected-to ID`.
- To import further links between entities that are linked already, pass `--add`. To correct the existing links, pass `--replace`.
- 0.1.0 doubled links when a corrected table was imported, and loaded some ids as `4e+05`. To mend both, import the current table with `--replace`. In 0.3.1 the ids need the step given above.
- A column of numbers with one odd cell, such as `missing`, used to become text and is now refused. Pass `--null missing` or `--text-column NAME`.
- A row that begins with `#` is refused. Pass `--comment '#'` to skip such rows, or `--text-column 1` to load them.
- In a file that is given as both `--entities` and `--links`, the column `type` describes the entities. If it was meant for the links, pass `--link-type-column type`.
- In JSON Lines, `"kept": true` beside a `props` object marks the entity as kept, and is no longer a prop.

### To 0.1.0, second build

- In Java, `LinkedEntity.links()` can no longer be changed. Copy it before sorting or editing it.
- Stop all nodes, replace the program, and start them again.
- `import` gives lower-case props for a header that is wholly in capitals, or Capitalized, if the id or source
  column was asked for in lower case. Pass `--prop-case keep` for the former names. Such a Neo4j header with an
  id space is refused until `--prop-case` is given.
- `import` refuses a row of units under the header. Remove that row.
- Python's `diff` of many changes no longer yields them in key order. Sort them if the order matters.
- A fork, a merge, a restore, a split or move by hand, or a change to branches, tags or tokens whose reply is lost now raises `OutcomeUnknown`.
  It used to raise the error of its last try, mostly `Unavailable`, although it may have been made. Catch both, and look before repeating it.
- A merge is refused if its base is no longer stored, as when 0.1.0 has erased a branch that both sides had merged, or if it
  has more than 32 bases. It used to start from an older snapshot. Pass `--from-fork-point` once.
