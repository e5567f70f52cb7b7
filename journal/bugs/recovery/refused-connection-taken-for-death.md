# Behind a firewall that rejects connections, a revival did not wait

**A loss. Found by** a model, reading the design's own limits. Another, testing independently, showed it on real processes with `nft`.

**How it showed.** Two of a shard's three nodes were cut off by a rule with `reject`. `revive` returned at once. Two seconds later the far side acknowledged a strong commit, which `main` lacked after the heal.

**Cause.** A revival waits out the lost nodes' [leases](../../design/commit-lease.md), but skipped a node whose address refused a connection. A firewall sends the same packet as a machine without a process.

**Fix.** A refusal no longer counts. A node is out when its lease has run out, when the operator says that it is off (`--switched-off`), or when the reviving node can bind its address. The last is a proof and no guess: a node listens on the very address by which it is known, also while paused, and the kernel that refuses the second bind is the reviver's own. It keeps drills on a local cluster quick.

| Also considered | Why not |
| --- | --- |
| Always wait | It is safe, but makes every drill on one machine take ten minutes for a fact that the kernel knows |
| Believe a connection that was closed in good order | A proxy closes connections too, and the process may have started again |
| Take naming a node for the word that it is off | Operators name nodes that they cannot reach, which are just those that may only be cut off |
| A shorter lease | It is also how long commits outlast the catalog |

A refusal still shortens the time until an absent node is [given up](../../design/dead-nodes.md), since a fence makes that safe at any time.

**Cost.** On several machines, `revive` now waits up to ten minutes also for processes that were killed, unless it is given that option. The proof is wrong if a node's address belongs to the reviver's machine while the node runs elsewhere, behind a translation of addresses.

**Tests.** `CommitLeaseTest.aRefusedConnectionProvesNothing`, for which the simulated network learned to refuse, `SilentPeersTest.onlyAFreeAddressOfThisMachineProvesANodeGone` and `AbsencesTest`.
