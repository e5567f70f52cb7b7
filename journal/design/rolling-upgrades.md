# Rolling upgrades rest on one number

**Problem.** Four of five upgrades needed a full stop, because any new log entry raised the wire version. The one that did not let two releases mix that should not have.

**Choice.** The catalog has a cluster version, each node's row has the highest that it speaks, and an admin raises the version. A release that adds something:

1. Raises `newest` in `ClusterVersion`, and leaves the wire version alone.
2. Sends, proposes or stores the new thing only if `ClusterVersion.of(catalog)` allows. That includes the folder's format.
3. Applies an old entry in a new way only if the shard's `Progress.version` allows. Copies of the catalog differ in age, and replicas must not.

| Option | Why not |
| --- | --- |
| Each pair of nodes negotiates a version | A log entry goes to all replicas and stays on their disks, so a pair cannot decide |
| The version rises by itself once all nodes are new | That ends the way back just when the new release first carries the whole load |
| Peers refuse an old node at the handshake | It would wait in silence. Now it learns the version from the catalog or from a shard's log, and exits with the reason |

A node may go back and start without the catalog while `upgrade finish` trusts its row. It then halts at the version's entry, which precedes every new one in that log.

**The test's next release** is this one with four source files patched and compiled at the start of `LabWeekTest`. A switch in the product would have been code for tests alone. The price is that a patch fails when its line changes.
Its first run found that the leader acknowledged the version's entry without logging it, since a `switch` there had no case for it. The next release's entry then halted the replicas, as it should.

**In the simulation** a node takes its versions from its host, so `SharingTest` rolls nodes forward and back under faults, though without a new entry. Of its first 92 seeds, two showed bugs in rebase, and afterwards 132 passed.
It failed as it should when `upgrade finish` overlooked one node, when a quota ignored a call's size, and when `cancel` ended a decided merge: in 4, 4 and 3 of 4 seeds.

## Certificates

A node polls its three files, since a signal needs `sun.misc` and one more step on each machine. A folder that is being copied has a key and a certificate that do not match, so the three are checked together first.
A restart had also ended the connections of a stolen key. So when an authority is dropped, a node ends all connections to peers that are older. It does not check each one's certificate again: nearly all of them date from before the new keys anyway.
