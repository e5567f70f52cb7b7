# A copy merged the content of an earlier entity of the same id

**Found by** seed 8 of `RoundTripTest`, and staged by a model that tested the code.

**How it showed.** A weir with content was collected, and a backup took its remains. The cluster pruned them. A second weir without content got the id, and was collected too. On a cluster restored from that chain, a merge brought the second weir back with the first one's content and props. A mirror did the same.

**Cause.** A sweep clears the remains of an earlier body, but only those that its branch still has. Pruning is no change, so no increment tells a copy of it. Merges counted all remains under a collected header.

**Fix.** `Rebirth.counts` takes only those that can have gone with the header. Remains that were there when the header was written are an earlier entity's. A reset, revert or rebase gives remains a new stamp, so they must also have the header's `since`, which all records of one sweep share. Under a `put`, older remains do belong, unless they were written before the `since` of the former header.

A merge that hands on a collected entity writes a header that has neither date. It now clears the target's remains of earlier entities, as a sweep does. That case needed no copy: a user had made and deleted a second entity over the first one's remains.

**Ways not taken.** The receiver could clear old remains when a new header arrives. That costs a read for each entity of a sync, and mends no backup that exists. Pruning could leave tombstones for the next sweep to repeat, which would keep every key of all garbage for good.

**`since` was not enough.** It is that of the oldest entity in a sweep's component. A model that tested the fix had the second weir swept with a pond as old as the first, and got the first one's content after a reset and after a `put`. Two `put`s needed no pond, since the sweep between them took its `since` from the old remains.
So the stamp now decides wherever it can. A reset, revert, pick or rebase no longer writes such remains again (`Rebirth.areStale`). A `put` stores when the header under it was written, and the next `put` hands that on (`FormerHeader`). The stamp of the former header would not do: after two `put`s it is that of the first of them, and the entity's own remains are older.
Release 0.4.1 reads past the new field. For what that release has put or written again, `since` is still all there is.

**Not a bug.** An entity that is `put` on remains, collected again and brought back by a merge shows the first one's props and content. That is what the history gives without collection, where the `put` was an update. The opposite merge writes nothing, so the entity stays as its branch shows it.

**Cost.** A merge reads the target's stored body for each header that it hides, and three more records of each entity whose remains it writes again.

**Test.** `PrunedRemainsTest`, up to `putOnRemains…`.
