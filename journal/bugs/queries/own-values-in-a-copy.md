# A copy did not count as its own a value that equals the inherited one

Found by a second reader of [the mark for entities that are created again](own-values-after-a-change-of-type.md), who compared `scan(inherited=False)` before and after a backup and restore. The cause is older than that mark.

**How it showed.** A fork had set one prop to the value that its parent had set, and had created another entity again just as it inherited it. Both were null on the restored branch, whose digest was equal.
A mirror of the same fork had both. A mirror of another fork lacked all 20 of its entities that were created again.

**Cause.** `Cutter` sent the difference between the fork's view and its base. A record with the inherited value is no difference, so the copy's own layer lacked it. A scan of own values is the only read that can tell.
A fork's run with one stop spares the look-up, and so sent such records, except those of the one entity in 32 that `Probes` samples. With several stops, as with a tag, all were left out. The test passed until it had one.

**A second cause** came out of reading the planner. A run starts from another stamp of the parent, or from nothing, if the partner has passed the fork point. The copy's layer then also has the parent's changes in between, and the scan took those for the fork's. A layer that is founded on an earlier copy of the same branch lacks the fork's older writes.

| Option | Verdict |
| --- | --- |
| Send all records of the fork's own layer, also those that change nothing | More than the scan needs: links, content, and every later write of the same value |
| Count a value only where it differs, everywhere | A scenario whose result equals its parent's would look as if it had not run, on the original too |
| Refuse on every copy | The night's results could not be read on the partner |
| Keep a record where the base has no version in the fork's layer | My first attempt. A restore that joins backups compares two copies that share no layer, so it cannot tell |
| **Keep a live header or prop whose version is after the fork point, if the one that it replaces is not** | Both stamps have been read already, and they mean the same on every copy |

**Fix.** That rule is `Cutter.becomesOwn`. The chunk format is the same: such a record moves no hash, and receivers have always got them for the entities that are not sampled.
For the second cause the fact is not there to send, so the scan refuses where a copy's fork point is not the one that its descent names (`ColumnScans.startsAtForkPoint`).

**Cost.** No more look-ups. A run with one stop has such a record for 32 entities in 32 where it had 31, and a run with several gains them all. A fork that changes what it writes sends the same as before.

**Not changed.** Copies by earlier releases still lack the records, and nothing on them tells. `restore --branch` makes a new fork of the restored snapshot, which has no values of its own at first. The manual says both.

**Test.** `CopiedOwnValuesTest`, whose two tests failed on every seed, and `test_own_values_after_a_restore`, which has lost its mark.
