# Pruning goes through the log

## Problem

Old versions have to go without a compaction filter, which cannot be written in Java. Either each
replica prunes its own store, or the leader finds the versions and logs their removal.

| | Each replica | Through the log |
| --- | --- | --- |
| Searching, the larger cost | Three times | Once |
| Deleting | Three times | Three times, and the keys travel |
| Replicas | Differ below the horizon | Stay identical |
| A snapshot arrives in mid-round | A tombstone could go while the version under it comes back | The round is tied to one term of leadership |

The log was chosen on these grounds; only it was built. Entries carry 250 removals, since they are
applied on the lanes that serve commits.

## Finding the work

A version stops being needed when the horizon passes its successor, and the journal lists the positions
written at each stamp. So a round reads the journal between the old horizon and the new, and scans
instead if that is [cheaper](background-work.md).

That misses versions held by a fork or tag that is later let go, perhaps long after the journal has
been dropped. A list of such holds in the shard's state would be rewritten with every log entry. The
state has one digest of them instead. When the catalog's holds no longer give that digest, the shard is
scanned whole, at a twentieth of the time. Mirrors, whose writes are not journalled, come under the
same rule when a published stamp is retired. A new leader needs nothing but the digest.

## Freeing the disk

Compacting the shard's range is not enough for content. A blob file holds the content of all shards of
one flush, and is deleted only when all of it is dead or has moved; RocksDB moves blobs only out of the
oldest quarter of the files, which of a few files is none. This came from reading its options, and the
test on real processes now leaves one live blob among the dead. Moving all blobs at every compaction
would undo the point of having them, so that is switched on for one compaction when 35% are dead.

A deleted branch's id is not freed with its records. Ids are random, and with thousands of forks a
night a new one would sooner or later take a layer that some shard still refuses as dropped.
