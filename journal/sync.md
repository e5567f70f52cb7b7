# Sync: ranges instead of manifests, stops instead of chains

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
Storing the hash next to the header, so that one seek finds both, is what to try next.

One prop of 1,000 entities took 1.2 s. 3,000 scenarios with 100 edits each took 10.3 s, and 2.7 s when nothing had changed. One hub of 900,000
new links took 51 s on the busier cores, since one hash cannot be sliced.

## Wrong guesses

- Refusing a chunk whose base the mirror had passed made the slower of two pumps fail. The chunk is now
  dropped, the run is reported as refused, and the pump plans again.
- One change index for each layer, widened at random so that two callers could not displace each other
  for ever, seems to have made a sync of one record take 4.7 s. Indexes are now kept side by side.
