# Import

**Problem.** An import is too large for one transaction. It must still refuse a bad file before it
writes, survive crashes, add nothing when repeated, and not be collected half-way.

## Choices

- **Idempotent, with no checkpoint.** Entities are `put`, and generated link keys are deterministic,
  so finishing a broken import is running it again. A checkpoint would skip work, but would be wrong
  once the branch, the files or the collector had moved on. The price is that a second run takes as
  long as the first.
- **A generated key is a hash of the link's props and its repeat count.** The count alone would let a
  corrected file update its links, but a second file's parallel links would silently overwrite the
  first's, and the graph would depend on the order of the rows. A duplicate can be seen and removed;
  a loss cannot.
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
as thousands marks. Each is now read correctly or refused. A row of units still becomes an entity if
its id is filled in, with a note that its columns turned into text.

## Measured

500,000 entities and 1,000,000 links from CSV; three nodes on 12 cores and the importer on 4; one run,
while the rest of the machine was heavily loaded.

| Step | Time | Records/s |
| --- | --- | --- |
| Reading and checking, on one thread | about 7 s | about 210,000 |
| Writing to `main` | about 10.5 s | about 140,000 |
| The whole import into `main` | 17.9 s | 84,000 |
| The whole import into a fork, which starts on one shard | 41.3 s | 36,000 |
| Export of `main` | 14.8 s | 101,000 |

The goal of 300,000 a second is missed. The nodes used 258 s of CPU for both imports and the export.
In reading, over a third of the samples are in the two hash tables of ids and links. The next steps
would be to parse on several threads, and to send each shard its own batches.
