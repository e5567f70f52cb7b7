# Members that were down in turn needed snapshots

**Found by** a model, in the logs of a sync through 36 crashes. The run on 1,000 nodes had it too: the partner's nodes fetched 31 snapshots, after absences of 4 to 10 s.

**How it showed.** A node that had been down for seconds fetched whole shards. Eight at once took 20 s, with a twelfth of the data in them.

**Cause.** A group either kept all its entries or dropped all up to its last checkpoint. It kept them while any member was behind, for at most twelve rounds. With one of three nodes killed every 8 s, some member always is,
so the twelve rounds ran out, and whoever was down at that moment lost its entries. A follower also knew only who was silent. It dropped entries for a member that was back but still behind, and was then elected.

**Fix.** The news that members exchange once a second says what each has applied. A spared log is cut at the last checkpoint that all others have passed, so the bound applies to how far one member is behind.

**Cost.** A member that has not been heard since this node's start counts as behind, as does one of an earlier release. So during a rolling upgrade a log may stay at its bound of 0.8 to 1.6 GB, unless the disk is short of room.

**Test.** `SnapshotTest.membersThatAreDownInTurnNeedNoSnapshot`, which failed before. In three syncs through crashes the old build fetched 7, 4 and 3 snapshots, and the new one none.
