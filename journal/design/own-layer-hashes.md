# Sync: hash a fork's own layer, and probe its parent

## The problem

After a night nearly every record to sync is a scenario's. An owner's hash covered all that the mirror showed of it, so each record's
step was its new value's hash less the inherited one's. That cost a seek in the parent on the source, and up to two on the partner: 40% of the profile in
[sync.md](sync.md), and a disk read each once `main` outgrows memory. A trial without the look-ups, and without reading back, gained 2.9 times. It
gave up both of what the hashes are for.

## What was built

The hash did two jobs, which are now apart.

| Job | Now |
| --- | --- |
| Say what an owner's records are, so that `check` finds half an owner | The partner sums what its own layer holds. It still reads the records back, and compares them with the source's figure, before it stores the hash |
| Notice that the partner's base is not the source's | The source's figure counts the replaced value for removals, content and one owner in 32. The sample moves with the stamp |

A branch without a parent is checked in full as before, since its old values lie beside the new. So is a fork's run with several stops.
Mirrors of older releases keep their hashes over the whole view, and older chunks are checked in full.

**Tombstones.** A plain sum over live records would not miss a lost tombstone, which brings an inherited record back. Counting all tombstones
would break when pruning removes those that hide nothing. So a tombstone counts if it hides an inherited record. That is a look-up, which a removal needs anyway.

## Options that were reasoned about and not built

| Check for drift | Why not |
| --- | --- |
| Verify the parent's hashes before its forks are synced | It reads 4 billion entities to protect 50 million records |
| Probe each chunk's first records | The look-ups would be neighbours, and cheap, but would all lie at the start of the key space |
| A total for each published stamp | The source keeps no hashes, and a total that the partner stored does not change when a record rots |

## Measurements

`branchgraph probe sync --scale 0.33 --jvm-option=-Xmx1g`: 330,000 entities, and 990 forks with 500 edits each. Both clusters of three nodes
and the client shared 8 virtual cores. The commit before and the commit after ran in turn, and each run compared `main` and 100 forks with their mirrors.
The machine's load average was 40 to 89 from other work, so trust only large ratios. Thousands of records a second:

| Sync | Before | After | Ratio in each pair |
| --- | --- | --- | --- |
| New forks | 75; 60; 70 | 165; 151; 151 | 2.2; 2.5; 2.2 |
| Changed forks | 63; 73; 81 | 160; 162; 159 | 2.5; 2.2; 2.0 |
| A whole graph, which takes the same look-ups as before | 104; 163; 114 | 154; 125; 152 | 1.5; 0.8; 1.3 |
| Changed props of `main`, the third time; likewise | 142; 70; 143 | 161; 114; 94 | 1.1; 1.6; 0.7 |

The last two rows show the noise. Forks now go about as fast as a whole graph. The rest of the trial's gain is probably the reading back, which P7 keeps.
The sync after the night itself was not timed, and the target of 500,000 records a second on 12 cores is unlikely to be met by this alone.
The next step would be to send sorted table files from shard to shard, since each record still passes through the log and the memtables of three replicas.

## What it costs

A value that a scenario sets to what it inherits now travels, 31 times in 32. A single drifted record of the parent is found by `check`, or by the
parent's next change to it, and seldom by a fork's sync. The partner hashes each record twice.
