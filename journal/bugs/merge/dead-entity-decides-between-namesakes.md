# An entity that was collected long ago decided merges of its namesakes

**Found by** a model, testing independently. It also thought of the check: play a history over collected ids and over unused ones, and compare.

**How it showed.** `main` had collected a dam, and a tag kept its remains. Two later forks each created a `dam`. The second merge into `main` overwrote the first without a conflict.
Picking a link to the new dam brought back the old one, and a preference gave a new entity the old one's links. Release 0.4.0 does the same.

**Cause.** A merge read a creation as a change of the remains, and marked its result as the old entity, revived. Only a few patterns of the three snapshots were told apart from that, each by a rule of its own.

**Fix.** One rule, `RemainsOfReusedIds`: if every snapshot descends from the sweep, one has a new entity under the id, and none has had the old one back, its remains count for nothing.
A link that the base has under the new entity, while the source has only the old one's remains there, was removed by the source.

| State | Histories that differ |
| --- | --- |
| Before | 22 of 48 |
| With the rule | 18 of 899 |
| Remains keep their name, and such links are removed | 1 of 999, which was then fixed too |

**What got in the way.** Remains that a reset put back over a deletion [got a new name](undone-deletion-of-garbage.md), so their sweep no longer lay in the common past. I weighed storing the first name beside it.
But the [mark of a deletion](deleted-remains-pass-for-pruned.md) already does what the new name was for, once merges hand it on. So only a deletion without a mark still leads to a new name.

**Limits.** A `put` stays an update of the old entity in a plain merge, which is what it would have been without the pass. An entity that release 0.4.0 has merged over remains has the mark of a revival, and nothing stored says that it was new.

**Cost.** Three look-ups in each snapshot, for each entity that a merge reads whose remains are from the common past.

**Test.** `NamesakeTwinsTest`.
