# Sharing a lane between users

**Problem.** One reader with 48 connections cut another user from 235 commits a second to 12. Sessions took turns only at starting. After that each long request had a place of its own among the lane's tasks, for a millisecond at a time.

Three nodes and both clients shared four cores of a busy machine. One Python thread makes weak commits on `main`, while another user floods 30,000 entities from 48 threads.
The figures are that thread's commits a second, and its p99 in ms. Each row is one run of about 5 s a cell, so compare within a row.

| | Alone | Scanning queries | Walks | Forks | Commits of 20,000 edits |
| --- | --- | --- | --- | --- | --- |
| Before | 335; 9 | 9; 218 | 20; 141 | 110; 26 | 2; 1,558 |
| One place for each user | 305; 8 | 14; 169 | 18; 152 | | |
| That, and always resting as long as a step took | 221; 11 | 89; 38 | 68; 58 | | |
| Three times as long | 131; 14 | 96; 45 | 160; 27 | | |
| That, only while the node has another user's requests | 146; 16 | 39; 69 | 36; 79 | 62; 38 | 9; 598 |
| **Or leads another user's commits**, and with [paced forks](stuck-and-wide-commits.md#forks-beside-commits) | 272; 9 | 143; 42 | 99; 32 | 178; 30 | 11; 480 |

**Wrong guess: fair turns are enough.** They leave every core busy, and a commit then waits for a thread to be scheduled at each of about ten hops. The flood must leave time unused.

**Wrong guess: a node knows who is active from its sessions.** The other user's requests need not arrive at the nodes that lead its shards.

**Not built: a window of long requests for each user.** A walk that waits for a stuck shard would hold its place, and stop that user's other walks. `LaneShares` queues steps instead of requests, so one that waits takes nothing.
Fibers that a request starts are left out, since some serve everybody, as a search for a leader does. A commit leaves its share once it is sent, since it then holds locks.

In the simulation, `FairnessTest`'s other user makes 22 commits without the shares and 280 to 401 with them, of about 500 alone.

**Cost.** The flood's walks fell from 70 a second to 25. That applies whenever another token has been served in the last 200 ms, also if cores are idle. A user who is alone, or has one long request on a lane, never rests.

## Forks and large commits

The same three nodes, now with Java clients and 100,000 entities. The machine was far busier during the first row, so again compare within a row.

| | Alone, first and later | Scans | Walks | Forks | Commits of 100,000 edits |
| --- | --- | --- | --- | --- | --- |
| As above | 238 and 551 | 142; 33 | 111; 90 | 145; 45 | 54; 224 |
| Calls that fork, and large commits, begin apart | 419 and 1,014 | 213; 26 | 329; 22 | 660; 10 | 4; 3,943 |

**Forks** now begin 0.1 s apart on a lane, under the condition for resting. In `FairnessTest` the other user made 41 and 52 commits of about 500, and now makes over half on each of 20 seeds.
The flood's own forks fell from 410 a second to 80.

**Tried and dropped: spacing large commits likewise**, at 20,000 edits a second on each lane. In two further runs, one after the other, the other user made 13 commits a second with it and 22 without, of about 350.
Hardly any of the flood's commits succeeded either way. The wait came after the edits had been received, parsed and kept, so that may be where the harm is done. I took no profile.

**Still open.** Large commits hold up others. `AdmissionControl` still counts a lane's requests without regard to users.
