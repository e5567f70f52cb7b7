# A large merge went on across a revival

**Found by** a model that read what the quarantine covers, and what a merge keeps outside its target.

**How it showed.** A large merge was under way when the shard with its spool lost two replicas. After `revive` the merge reported all of its entities, and the target had only some.
The target's own shards had lost nothing, so it was not quarantined. Likewise, if the source's shard was revived and the source accepted, the target got part of a commit that the source no longer had.

**Cause.** The spool is a hidden layer on any shard. The quarantine passes over it, and the merge read it back as if it were whole. A merge checks its source's quarantine once, after it has compared, and an admin can have lifted it by then.

**Fix.** A merge is not decided if any revival has happened since it took its source's snapshot. Its request then begins anew, which callers see only as a delay.
A merge that is decided cannot be taken back, so a revival that hits a spool quarantines each branch into which one is being copied, at the stamp before the merge.

**Considered.** Marking only the spools that are hit would spare other merges, but leaves the source, the base and the stage to rules of their own.

**Cost.** Each revival restarts the merges that are under way. A target can be quarantined although the spool that was hit is another's.

**Test.** `MergeDuringRevivalTest`. Its three tests of this failed on 4 of 4 seeds without the fix. On six real processes, a merge of 200,000 entities reported them all, and left about 190,000, 120,000 and 150,000 in three of four runs. Merging again brought nothing. The target was whole in a run in which the survivor had missed nothing, and in both runs with the fix.
