# A lease for commits

**The problem.** `revive` founds a shard again without the nodes that an operator names. If those were only cut off, they were still the old group's majority, and [acknowledged commits](../bugs/recovery/lost-nodes-run-on.md) for as long as the cut lasted. They also took the commits of a [revoked token](../bugs/branches/cut-off-node-keeps-a-token.md) without end.
Leases had been rejected because the lost nodes are the catalog's majority too. That is true on three nodes, and nearly never on 600.

**The choice.** A leader admits a commit only within ten minutes of a question that the catalog's majority has answered (`CommitLease`). The check is at admission. A commit that was admitted earlier and is answered late cannot be told from one whose answer was slow.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who renews | Each node asks the leader once a minute, with the call that refreshes its copy. That is 17 calls a second for 1,000 nodes by arithmetic, beside a survey of all nodes each second | The feed's polls. They go down a tree, and a deposed leader answers them. Leases passed between peers would hide from the catalog who holds one |
| Suspended time | Both the monotonic and the wall clock must be short of the end | A timer that clears a flag. After a pause, a commit can run before the timer |
| A restart | The rest of the lease is taken up, by the cluster's clock, once all voters of its shards [have consented](../bugs/recovery/former-lease-by-an-old-catalog.md) | Losing it, my first version. `ClockRestartTest` rightly demands commits on a side that restarts without the catalog. Keeping it without asking, since a refused connection would then prove nothing |
| Stopping the renewal | A row that the node must remove first (`LeaseStops`). The revival's change is guarded by it | Times of last renewal in the leader's memory, my first plan. A new leader could renew between the end of the wait and the revival. A row that the node may not remove would need an expiry, or an abandoned command would stop a node that has returned |
| When the wait begins | When the node is marked absent, so an operator who comes after a quarter of an hour does not wait | At the command alone |
| Wait before or after reviving | Before. If the cut heals meanwhile, nothing is given up | After, behind the quarantine |
| Processes that were killed | No wait if the reviving node can bind the address itself, or the operator says that they are off | A refused connection, which 0.5.0 and 0.6.0 [took for proof](../bugs/recovery/refused-connection-taken-for-death.md). Ten minutes for every drill |

The row gets its time in a second change. The first may take effect long after it was written, and the node may renew in between.

Without a catalog no row can be written, so the reviving node counts ten minutes from the first request. The time since it last heard the catalog would be a guess, since the catalog may have lived on out of its reach.

The lease [also ends strong reads and fresh weak ones](../bugs/recovery/lost-nodes-serve-stale-reads.md).

**Cost.** Commits stop after nine to ten minutes without the catalog, and at once on a leader that starts without it while a peer is silent. Such a leader hands over to a replica that has a lease. A commit reads the wall clock once more, which was not timed, and sends nothing.

**What remains.** A cut-off majority of the catalog renews its own leases. If the catalog is lost too, a process that starts and hears all its peers in the moment between the look at its address and the revival still gets its former lease. A machine whose clocks both stand still counts only the time that it ran.

## The seeded test

`AbsencesTest` pauses, cuts off or kills nodes for 1 to 1,000 s, while an operator purges a fork, retires them and revives their shards. It checks each of their reads against what had been acknowledged at its stated age, and each commit against what is left.
To see whether it bites, I took fixes out. Without the check of reads, 2 of 24 seeds failed. With a refusal taken for proof, 3 of 30 did. It did not catch the purged fork's bug in those seeds, which needs a node that has the fork's shard and lacks the parent's; `DeadNodeTest` stages that.

## Tokens do not expire by default

A node that is cut off still serves a revoked token's reads, and expiry was proposed as the bound on that. A lifetime short enough to matter in a cut, which lasts minutes or hours, needs clients that renew tokens, and no released one does. One of months would bound nothing of interest, and would stop every program of 0.4.1 on a day that nobody chose, the only admin's too.
So tokens stay as they are. The command names each node that may still accept the token, and fails until it has heard or is declared lost.
