# Commits landed on a branch after it was protected

**Found by.** A model, testing independently.

**How it showed.** A writer who was not named committed on `main` up to 50 s after `protect` had returned, through a node that had been paused or whose link to the catalog's leader was down. With no fault, 2 of 300 commits got through.

**Cause.** Only the gateway checked the writers, against its own copy of the catalog. The same copy also denied a user who had just been named.

**Fix.** `protect` tells the branch's shards the catalog's version of the change, as a deletion tells them of itself, and returns when they have logged it. A commit carries the version by which its gateway checked it. A leader sends an older one back, and the gateway refreshes and checks again. A gateway also refreshes before it denies.

**Cost.** A field in each commit's request and in a layer's state. `protect` waits for the shards, and for up to 2 s for a silent replica. A gateway that cannot reach the catalog refuses all commits on that branch until it can, also those of the named writers. Nothing was timed.

**Other ways.** Both were rejected on paper. Waiting for every node, as a revocation does, fails whenever one is down. Keeping the list of writers in the shards spares the refresh, but makes a second truth, which a revived catalog could contradict for ever.

**Tests.** `ProtectionTest`; `Rights` in the campaign and in `RightsTest`.
