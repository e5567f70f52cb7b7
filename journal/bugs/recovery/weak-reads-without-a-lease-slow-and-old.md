# Without a lease, weak reads took seconds each and lacked the client's own commits

**A regression that was never released. Found by** a model, testing independently on real processes.

**How it showed.** Five nodes, of which two of the catalog's three were dead. The others were restarted in turn, or ran for ten minutes. Every weak read of a shard that had its majority then took 3 to 7 s, and lacked a commit that all replicas in reach had. The age was true. 0.6.0 answered in 0.15 s, with the commit.

**Cause.** The [check of the lease](lost-nodes-serve-stale-reads.md) made a new state: a shard with a leader that serves nothing fresh. The router gave up early only on shards without a leader, so it retried for the whole first try, on each node that the client asked.
The snapshot then dropped to a stamp that all shards serve, also those that had lost their majority long before the last commits.

**Fix.** An impatient call ends after one round in which the leader lacked its lease. The snapshot then drops only to what the shards with a majority serve, and not below the client's last commit if the shards that it reads have that.

**A wrong guess.** I took that for the whole fix. But clients set `after_cut` whenever no node is fresh, which without leases is always, and that asks for the stamp of all shards. A real second run needs that stamp, and sends the same request.
So a node remembers for a minute which clients were interrupted, by their branch and last commit. It learns that from its own refusal, or from `after_cut` with `fresh_only`, which only a second run sends. The memory only chooses between two right snapshots.

| Also considered | Why not |
| --- | --- |
| A field that tells the two meanings of `after_cut` apart | Cleaner, but clients of 0.6.0 would not send it |
| Refuse with `CUT_OFF` | Strong reads and older gateways would pass it to clients, which would look for another node. So the refusal is known by its kind and text |
| Serve the stale snapshot despite `fresh_only` | The client may reach the revived side |
| Go only by the shards of the first read | Leases end up to a minute apart, so transactions on busy entities of two shards would fail |

**Cost.** A transaction that reads something new, and then a shard without a majority, is refused once, as in 0.6.0.

**What remains.** Scans and queries of clients that found no node fresh go back to the stamp of all shards, with their true age.

**Test.** `WeakReadsWithoutLeaseTest`.
