# Waiting for every voter after a boot

## The problem

A and B hold a commit that C lacks. A's whole machine goes back to a snapshot, and B is out of reach. A and C are a majority, and
[went on without the commit](../bugs/disks/rolled-back-volume.md). The same machine had forgotten revoked tokens, and [served them](../bugs/branches/old-folder-serves-revoked-token.md).

Every earlier defence looked for a trace of the restore: times of birth, times of change, a tally on a second volume, a 30 s wait for a peer that accepts connections.
A snapshot of the whole machine leaves none. To A and C it looks exactly like a power cut after which B stays down, and the earlier entries concluded that
both must go on. That was the wrong step. Two of three replicas were down in that power cut, so nothing promises service there, while P1 does promise the commit.

## Options

| Option | Outcome |
| --- | --- |
| Find more traces | There are none: whatever a disk holds goes back with it. |
| Wait for every voter after every start | Safe, and one condition. But killing two processes and starting them again would then stop the shard while the third is down, which no operator expects. Tried in the simulation, and not kept. |
| Store the kernel's boot id in the folder | Tells a boot from a restart, but misses a volume that is rolled back with no boot. Not built. |
| Keep the tally in memory | Built. A boot clears it, and without a boot it is ahead of any old copy. |
| Let a running peer that has never booted stand in for the silent one | Unsafe: that peer is C. Not built. |

So the burden of proof is turned round. A folder is current only if the tally in `/dev/shm` says so. All the traces in file times went, with the
30 s wait and the excuse for a voter on an emptied disk. `FileSeal` has about half of its lines left. A `chown -R` or a move within one boot no longer raises a doubt.

## Details that mattered

- **A number alone is no proof.** An original that is put back after its copy has run can be *longer* than the tally. So tally and folder share a random lineage,
  which is drawn anew whenever a doubt ends. It is not drawn at each start, since a kill between the two writes would then look like a restore.
- **One tally for each node, not for each folder.** A node that ran on an empty disk may have confirmed a revocation there, which its returning disk lacks.
  The price is that a disk which was unmounted for one start is doubted.
- **The doubt ends only after the catalog has been heard and the store flushed.** Otherwise a kill could take the copy of the tokens back, under a seal that is whole.
- **Members that open after that are not doubted.** A spare that had booted would otherwise wait for the very node that it replaces.
- **`retire --lost` is not stored.** A stored word could come back with a snapshot, after the named node had returned and taken commits. It is kept by each running process,
  and so must be given again after the next boot if that node is still a voter. It is a broadcast by the node's own copy of the catalog, whose group may be among those that wait.
- **Weak reads.** They go stale only with evidence of a cut, and the peer that has not booted sees a majority in reach. Calling every leaderless replica with an unreachable member cut off
  would also cover an ordinary election, and miss a voter on an emptied disk. So a waiting replica says that it waits, and that counts while no replica knows a leader.
- **Mapped files.** Only the tally in memory is still mapped. A store into a mapping of a full copy-on-write volume ends in an `InternalError`, so the two on disk get a plain write each second.
  They are never synced, and need not be: only a node with the only copy, or with the switch, decides anything by them.

## Tokens

The same doubt holds for the copy of the catalog. Such a node accepts no token until it has caught up with the catalog, or with a peer that is not in doubt itself. Two nodes that have both booted
cannot vouch for each other, since one hypervisor rolls back both. The earlier argument that an operator "has only a token" was wrong: an operator can read the node's key.
A token that is derived from that key serves for `status`, metrics, `revive` and `retire --lost`. Clients have no certificates, and a bearer token needs no change to any of them.

## On real processes

`torture mixed --faults old-machine --seed 1200198899` rolls a node back with its tallies while its witness is down for 7 s. With the switch below turned on, acknowledged commits
were lost and the witness halted. Without it, and with `power-cut` added, two faults of each kind broke no promise.

## What it costs

| Event | Before | Now |
| --- | --- | --- |
| Processes are killed, and a majority starts again | Goes on after 1.5 s, or after 30 s if the third is frozen | Goes on after 1.5 s |
| One machine boots, or all do, and all come back | Goes on with the first majority | Each shard goes on with its last replica |
| A machine boots while another voter is down | Went on after 1.5 s | The shards that they share take no commits until that one returns or is named. Weak reads go on |
| All machines boot, and one stays down | Went on after 1.5 s | Its shards wait. If it held the catalog, no token works either, so there are no weak reads |
| All machines boot, and one disk is empty, damaged or found to be old | Went on, and refilled it | Its shards wait for one `retire --lost` |
| A machine boots inside a partition | Served weak reads | Serves them only if its side has the catalog, or a node that has not booted |

With three replicas on 600 nodes, each machine that stays dead after a power cut stops about 0.5% of the shards until the command is given. That figure is computed, not measured.

`--trust-disk-after-boot` brings back the left column for boots, and with it the loss. It is for machines that are never rolled back.

## What is left

A snapshot that includes memory resumes with no start, and its process sees only a pause. To wait after every pause would let one dead node and any hiccup stop a shard.
A node that runs on one machine, then on another, and then on the first again with its volume rolled back to the very moment at which it left, finds a tally that fits.
The second has since been [fixed](../bugs/disks/former-machine.md), and the first is in the [fault model](../../docs/reference/guarantees.md#what-no-node-can-tell). The [inquiry and the counters](vouching.md) still cover it while the witness answers.
