# Commits larger than memory, and the size of an entity

## Problem

With heaps of 1 GiB, `delete` of an entity with 3 million links killed its node, and the collector killed each
coordinator that met such garbage: both built 6 million tombstones in memory. A `digest` of an entity with 320 props of
1 MiB killed all three nodes, as the client tried one after another.

## Removing millions of records at once

Only the last option was built, so the others have no numbers.

| Option | Why not |
| --- | --- |
| Remove the links in batches, then the entity | Readers see part of it, and a hub that is linked again has lost links. |
| A large merge's hold | The branch takes no commits while the records are copied, and weak reads fall behind by as long. |
| Tombstone the header, and clear the links away later | Every reader, diff, sync, merge and check would have to ask whether a link's source still exists, also in forks taken midway. |
| Write the tombstones at a future stamp | The time has to be guessed, and strong reads move forward to the newest version that they meet. |
| Stage the tombstones on their shards | Chosen. |

A stage lies beside the layer on the same shard, so one place, `LayerScan`, merges it into reads and into a commit's
checks. Everything above sees an ordinary commit. The step that commits it is an ordinary commit too, and so has the same
recovery and `resolve()`. No catalog row or janitor is needed: the leader drains a committed stage, and an open one expires.

A commit's usual check, that nothing read has a newer version, would scan the hub on the lane, and a cycle's spans would not
fit in a message. So the entities are guarded before they are read, and a write that is applied to one ends the stage. That costs
a look-up for each write to the branch, only while a stage is open.

Staging takes longer than a client's timeout. Refusing would have made the default useless for the one case that needs
it, so the node answers "unfinished" and the client commits again under a new id.

The sweep keeps exact ids, packed in one array. Hashes would be smaller, but a collision would take a live source for garbage,
and ids are needed to read the entities again.

Three nodes with 1 GiB and two lanes each, on a machine whose 32 cores were overloaded by other work. One run each, with a client that
committed to the same branch every 20 ms:

| Work | Time | Its commits: median, 99%, slowest | Errors |
| --- | --- | --- | --- |
| Delete a hub with 3 million links to distinct entities, inherited by a fork | 20.5 s | 14, 107, 354 ms | 0 |
| Collect that hub | 137 s | 7, 161, 419 ms | 0 |
| Collect a ring of 2 million entities | 220 s | 7, 120, 281 ms | 0 |

A wrong guess: that a walk upstream which meets its landmark again has found a cycle. With the larger survey it met the
landmark downstream, in a plain chain. Those steps now follow only incoming links.

## Limiting props without a read

A weak `set` reads nothing, and should not. But its leader looks up the entity's header, and the gateway the inherited one.
The props lie right behind the header, so both now take their size from the same look-up. The sum, with what is being
committed, is an upper bound. Up to 450 kB it proves both limits, since a prop takes 9 bytes at least. Beyond that the gateway
reads the props and counts exactly.

A stored size would have made every `set` a read and a write of one record, and so a conflict. Checking only large writes, or a sample,
lets small ones add up without end.

Entities that are already too large are folded as a stream. A digest hashed an entity's props in the order of their names, which
is not the order of their keys. Above 32 MiB it now sums a hash of each, so those entities' digests differ from the first release's.
With 320 props of 1 MiB, stored by that release: digest 3.8 s, check 10 s, sync 13 s, and removing 310 of them 0.8 s.
At first, reading such an entity was refused, but then one of them kept its whole branch from being scanned or exported. The clients now
fetch its props in pages.
