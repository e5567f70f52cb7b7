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
