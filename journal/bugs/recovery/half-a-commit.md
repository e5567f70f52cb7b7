# `revive` left half a commit

**Found by** a model, reviewing the known losses. The manual listed it as a limit.

**How it showed.** A commit moved 100 between two shards, and the survivor had missed one of them. After `revive`, a strong read gave 100 on both. Forks made after the commit showed either state, by what their node had cached.

**Cause.** The missing half was only on the lost disks. Nothing told a reader which stamps were in doubt.

**Fix.** The revival quarantines each branch that may have lost records, in the same version of the catalog that revives its shard. Above the kept stamp it refuses everything until an admin accepts it. The stamp is pinned, so a fork of it stays possible, and the collector leaves the branch alone. Every node also drops its cache of inherited pages.

**Considered.** Rolling all shards back to the kept stamp would be whole, but throws away commits that kept their majority, without asking. Undoing only the partial commit needs to know it, and a shard that has decided it keeps no list of participants. Later commits may also rest on it.
Sparing branches on one shard, which lose only a whole suffix, would save their owners a command, but they would not learn that acknowledged commits are gone.

**Cost.** One more command after each revival, and no work on those branches until then. Scripts that went on right after `revive` must add it.

**Test.** `QuarantineTest`, and `RevivedPartnerTest.mirrorThatLostASyncIsReadOnlyAtEarlierStampsUntilTheNext`.
