# After a restart, a survivor's kept stamp lay below commits that all replicas had

**Found by** a model, testing independently. An older reproduction had stopped in its set-up for the same reason.

**How it showed.** Forks were made in a row and written, and two seconds later all nodes were killed. One was started and revived. Several forks got a kept stamp below their only commit, some below their own fork point. A fork at that stamp, which the manual calls a whole state, lacked the commit.

**Cause.** Since 0.6.0 a quiet shard closes stamps by heartbeats, and a stream of forks gets promises in place of entries. Both were only in memory. So was the commit index of the last entry, which reaches the disk with the next record. My first guess was that a rebase mattered; it does not.

**Fix.** `StoredClosing` writes the applied index and the closed stamp into the shared log, on multiples of half a second, until it has covered the last entry and the last promise to a fork. The figure counts only while the replica is at exactly that index, and only for a revival. Reads do not use it.

**Not chosen.** Idle entries would bring back the traffic that heartbeat promises removed, and the last one's commit would still not be on disk. The closed stamp of an entry that is not known to be committed proves nothing, since another leader may have replaced it.

**Cost.** Up to two more syncs a second on a node whose shards have entries or forks, and none on one at rest. It was not timed. A fork of a past stamp asks no shard, so if its parent has rested since, the fork's kept stamp can still be too low. That errs on the safe side, and `--accept-branch` brings its commits back.

**Test.** `KeptStampTest.aSurvivorThatHasRestartedKeepsWhatAllReplicasHadForTwoSeconds` failed on both seeds before the fix.
