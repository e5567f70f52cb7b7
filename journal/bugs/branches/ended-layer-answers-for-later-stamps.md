# A replaced or deleted layer answered for stamps after its end

**Found by.** a model, testing independently, in three forms. All are in 0.6.0.

**How it showed.** A read with `at=` on a node that was cut off during a rebase, and waited out the cut, gave the replaced branch's last state under the stamp asked for. A strong reader that spanned a rebase reported a stamp at which the branch had other data. A follower of the log by name got 2 of 10 commits, and no error.

**Cause.** A layer that has ended stays readable, for forks, jobs and the past, and nothing changes in it. So it has an answer for every later stamp. Only the first read of a weak or strong snapshot looked at the reply's `retired`. Every other reader checked the catalog before it had its stamp, and not after.

**Fix.** A reader that takes a branch for live needs one shard's word that the layer has not ended, given when that shard has reached the stamp. One shard is enough, since a rebase seals all of them below the handover and retires them before it lets reads go on. If the shard says `retired`, only the current catalog decides (`Views.requireLiveAfterAll`). `FixedSnapshot` has the word from its first read. Scans, searches and logs, whose replies have no such flag, read one header for it (`Views.requireLiveAt`). `ReplicaReads.refresh` refuses a retired layer, as a strong read does. A log that was asked for by name goes on with the branch that has the name now.

**Rejected.** A replica that refuses all reads above the layer's end would cover every caller. But it knows only when it was told, which is after the handover, and the heir takes commits in between. Jobs also read deleted layers at later stamps, and a restore's freeze looks like a deletion. The row's `deleted_at` is no bound either: it is a node's clock, which a commit's stamp can pass, and a purge sets it back.

**Cost.** One small read more for each page of a log, and for a transaction at a stamp that begins with a scan. A strong reader that asks for its stamp after its branch was rebased or deleted gets `NotFound`.

**Test.** `EndedLayerTest`.
