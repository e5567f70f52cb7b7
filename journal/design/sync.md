# Sync: ranges instead of manifests, stops instead of chains

> Partly replaced. The [nodes carry the chunks](carrying.md), a fork's mirror now hashes [only its own layer](own-layer-hashes.md), a chunk is [no longer read back](sync-through-crashes.md), and a restore [chooses its runs from the manifests](backup-chains.md).

## The problem

A night leaves 3,000 scenarios, forked at hundreds of stamps from a `main` that keeps changing. Their
chunks must survive any order, repetition and crash, through a network or as files, and a reader must
never see half an owner.

## Choices

**A chunk is a key range.** With numbered chunks, a resumed run has to cut them exactly as before, and
the last one has to say how many there are. With ranges the run is complete when they cover the key
space, and resuming is asking for the gaps. The price: chunks of different cuts can overlap, so the
hash steps of an owner that spans chunks cannot be added up. The partner reads that owner's changes
once more before publishing.

**Hash steps, not whole hashes.** The source stores no owner hashes, so a whole hash would cost a scan
of the hub for each of 3,000 scenarios that touch it. A chunk says how far its records move the hash.
The partner works out the same figure from its old values and from what it reads back, which also
exposes a mirror that has drifted. `check` verifies the sums from nothing.

**One run with many stops.** A scenario's mirror needs its parent's mirror at the fork's stamp. Two
simpler ways were reasoned about and not built. A run for each fork stamp is serial, at several log
round trips a stamp. Forking the nearest published stamp repeats `main`'s changes in every scenario;
that remains as the fallback for a fork taken from the past after a sync.

**Hidden copies.** A run that starts from nothing or from a parent always founds a layer of its own, so
it never collides with another. If a mirror of the same branch exists, the partner then syncs that
mirror from the hidden copy with the source's own code. Swapping the name would have been cheaper, but
clients know a branch by its id. A whole state applied over a mirror is therefore written twice.

**No way to ask for replacement.** A run whose layer is taken goes to the spool, and displaces the other
only once it is complete itself. One rule serves files, dead pumps and two pumps at once.

**Restore declares the mirrors writable.** A fork of the mirror would have been simpler, but the
collector never frees what a mirror holds. The owner hashes stay behind in the layer, unused.

## Measurements

Two 3-node clusters on 16 cores, 1,000,000 entities and as many links. The host's load average was 60
to 100 throughout, from other work, so the rows are not a controlled comparison; each is one run
unless it says otherwise.

| Version | Whole graph, 3M records | 1M changed props | Their CPU seconds, source and partner |
| --- | --- | --- | --- |
| First | 11.3 s | 22.4 s | 40, 61 |
| Old values read with the new; dense changes scanned; mirror split as it fills | (4M records, on busier cores: 32.8 s) | 16.8 s | 23, 63 |
| One cursor steps between nearby spans | 13.0 s | 8.7, 8.3, 8.5 s | 15 to 19, 51 to 65 |

The target of 300,000 records/s is missed: 231,000 to 265,000 for a whole graph, and about 118,000 for
changed props. In the first version a changed record cost six seeks, and seeks were 48% of the source's
profile and 28% of the partner's. The source's cost has since more than halved. The partner's has not
moved: where each change is another owner's it reads the record back, reads the old hash, and writes two
records on each of three replicas. Before the last change its profile was 43% those reads and 12% applying;
it was not profiled after. Splitting the mirror showed no gain for the whole graph on these shared cores.

One prop of 1,000 entities took 1.2 s. 3,000 scenarios with 100 edits each took 10.3 s, and 2.7 s when nothing had changed. One hub of 900,000
new links took 51 s on the busier cores, since one hash cannot be sliced.

## Second attempt at the rate

`./branchgraph probe sync`, with both clusters and the client on 16 virtual cores of an AMD EPYC machine. They
kept 12.7 cores busy on average. One run; changed props are three syncs, the first with cold code.

| Sync | Records/s |
| --- | --- |
| A whole graph of 3 million records | 242,000 |
| A million changed props | 181,000, 225,000, 241,000 |
| 3,000 new forks with 500 edits each, spread evenly over a million entities | 115,000 |
| 500 more edits in each | 127,000 |
| 1,000 changed props | 0.41 s in all |
| The night's 3.6 million records, on 12 cores beside another benchmark | 140,000 |

The target of 300,000 is still missed. On another such machine, overloaded, changed props ran at 261,000 to
319,000 before these changes and at 118,000 to 304,000 after, and a whole graph at 451,000 and at 147,000 to
438,000, as the machine's load rose from 35 to 100. The versions were not timed in turn on a quiet machine, so only
CPU profiles tell them apart.

| Found | Change | Effect in the profile |
| --- | --- | --- |
| The partner passed over each owner twice, for its records and for its hash | One read takes both | Changed props: reading fell from 31% to 21%, and about 20 µs a record are left |
| Each fork's record cost a seek in the parent on the source, and up to three look-ups on the partner | The runs of one call sort their keys and read together; a hash is a few steps behind its record | New forks: from 79 to 52 µs a record |
| All calls went to the client's one home node, and one node led all of a mirror's shards | Overlapping calls spread, and so do leaders | None where clusters share cores. It is what lets more machines help |

What is left of changed props is flat: reading back 20%, the JVM's collector 13%, its compiler 13%, inserts
10%. For forks, seeks in the parent are 23% with the night's skew and over 40% with even edits, since each
visits every file of the store's first level. Only a hash that covers a layer's own records, and not what it
inherits, would do without them. That changes what mirrors store, and no longer notices a parent that has
drifted. It was [built later](own-layer-hashes.md).

With 32 calls at once instead of 16, and no bound on a call's requests, the second sync of the forks took 32 s.
The likely cause is requests that waited past their first 700 ms and were sent again, so a call now has eight
runs at the shards at a time. In that trial the whole graph took 8.6 s with no splitting of the mirror, and
10.4 s with four shards: with three nodes, each applies everything anyway.

## Wrong guesses

- Refusing a chunk whose base the mirror had passed made the slower of two pumps fail. The chunk is now
  dropped, the run is reported as refused, and the pump plans again.
- One change index for each layer, widened at random so that two callers could not displace each other
  for ever, seems to have made a sync of one record take 4.7 s. Indexes are now kept side by side.
