# Import

> Replaced. The keys, checkpoints and figures here are those of an earlier design. [Corrected tables](corrected-tables.md) has the present one.

**Problem.** An import is too large for one transaction. It must still refuse a bad file before it
writes, survive crashes, add nothing when repeated, and not be collected half-way.

## Choices

- **Idempotent first, and a checkpoint only as advice.** Entities are `put`, and generated link keys are
  deterministic. We first had no checkpoint, fearing one that the branch, the files or the collector had
  outdated, so a second run took as long as the first. It is now named after the cluster, the branch and a
  hash of every edit, and is ignored past retention. It is a local file: on the branch it would be litter
  that diff and sync carry.
- **A header's case is judged by the column that was asked for.** Always folding would rename Neo4j's
  `lengthKm` and the `LENGTHKM` of real river tables. Refusing capitals would stop those tables from loading
  with one command. A user who asks for `comid` and has `COMID` has shown which spelling is meant.
- **A generated key is a hash of the link's props and its repeat count.** The count alone would let a
  corrected file update its links, but a second file's parallel links would silently overwrite the
  first's, and the graph would depend on the order of the rows. A duplicate can be seen and removed;
  a loss cannot. [Corrected tables](corrected-tables.md) has what became of this.
- **Checked edits are spooled to disk.** Reading the files again to write them would be slower, and
  they might have changed.
- **An open transaction holds the collector off.** Linking each entity from `root` for the time being
  would double the writes, and leave litter after a crash.
- **Attaching needs no list of components.** Two rounds of walks find one entity in each component
  that no link enters. On a branch with data, only those with incoming links are looked into.

## Wrong guesses

We took the open transaction to be enough. With 2 s of retention, passes back to back, a killed
importer and then a killed node, the resumed import ended with the right digest, but only on its
third and last try. A sweep of the first run's leftovers had already passed its fence, and a `put`
that changed nothing left no young record to rescue them. Now a `put` on a condemned entity writes
its header again.

Respelling sample files in about 260 ways showed silent misreads that our own tests had missed: ids
saved as `17.0`, a row of totals, a title above a file with no header, and points or no-break spaces
as thousands marks. Each is now read correctly or refused. So is a row of units, if its id cell is empty,
a dash or in brackets.

The import used to scan the branch to learn whether it was empty, which spares the search for paths from
`root`. In a small fork of a parent that had grown since, that scan passed all the parent's newer records: four
minutes on 1,000 nodes. What matters is only whether the import's own entities are new, and creating them tells.

## Speed

It began at 84,000 records a second into `main` and 36,000 into a fork. The figures below are CPU seconds
for 1,000,000 entities and 2,000,000 links, from single profiled runs on a busy host;
[past-performance.md](../measurements/past-performance.md#long-jobs) has the timings.

| Found | Change | Effect |
| --- | --- | --- |
| Batches in file order touch every shard, and each `put` costs a seek (13 s in a repeated import) | Entities are sorted by hash and created. Links are sorted along a Z-curve of both ends' hashes, so a batch joins about two shards at any cluster size | The reads left the profile |
| One thread read, encoded and looked up ids: 5.4 s | Files are read ahead and encoded on other threads; ids are found by 96 bits of hash | 1.3 s on the one thread |
| Once a layer outgrew the leader's cache, each end of each link was a seek on its lane: 10 s for `main`, 18 s for a fork | While a layer is loaded, the leader keeps a hash of each entity that exists, and caches no new rows | Nodes 100 s to 50 s for a second import into `main`, and 78 s to 53 s for a fork |
| The importer decoded each spooled row only to encode it again: 6 s | Rows go onto the wire as they are | Importer 29 s to 20 s |

We expected the commit protocol to be the cost, and planned a call that loads raw records. The gateway, the checks
and the locks together take about 9 s of a warm cluster's 50, and such a call would have had to trust the client
that links have ends. The store takes about 21 s, since every link is two records on three replicas.

A new cluster takes 81 s for the same work. Of that, 20 s is compiling, and in one profile a third of all samples
were the kernel clearing fresh pages.
