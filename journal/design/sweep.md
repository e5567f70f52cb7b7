# The sweep is a strong transaction

> Partly replaced. Garbage that does not fit in memory now goes in a [staged commit](staged-commits.md), and the collector's tombstones keep their [remains](remains.md). [Many nodes](sweep-on-many-nodes.md) share the steps.

## Problem

Garbage here has names. A user can read or link it again at any moment of a long pass, and must never
wait for the collector. A cycle has to go at once, whatever its size.

The starting design flagged records, kept a rescue list, and then set one `sealed` bit that made all
flagged records vanish; a later step tidied them into tombstones. That makes removal of any size cost
one small write. It also makes visibility depend on a record other than the one read, so every reader,
cache, diff and sync has to know about it, and every user commit has to check for flags.

## Choice

Flags stay, but hide nothing. The removal is one commit of plain tombstones, validated like a strong
transaction against everything stored on the doomed entities. Nothing outside the collector changes,
except that a transaction which reads a flagged entity commits a pardon first. Users' commits need no
rescue step: what they write is young, and the deleting commit either saw it or conflicts with it.

The seal was not built, so there is no measurement of it. The price of the choice was measured, on three
nodes sharing 16 overloaded cores:

| Garbage | Pass | Notes |
| --- | --- | --- |
| A ring of 200,000 entities | 27.6 s | One poll was held up for 1.2 s at the commit. Ten seconds went to looking for flags on entities that were gone; that was removed afterwards and not measured again. |
| 100,000 single entities | 8.7 s | In commits of 1,000 records |
| 3 entities in each of 3,000 forks | 5.7 s of sweep, 4.8 s with 48 branches at once instead of 16 | On 12 cores of their own |

Native samples put the time in RocksDB seeks, five for each entity, and in its writes. A cycle must fit
in memory, and its commit stalls the lanes of its shards while it is checked and applied. The seal would
have neither limit. Cycles that large are rare, and the read path is not.

The commit validates only the spans of what it removes, not all that the sweep read. Through the
ordinary transaction class, an entity that is being read steadily would have failed every retry,
although it was spared already. After a conflict the batch is halved.

## Wrong guesses

- **An old flag is as good as a new one.** Deferred garbage keeps its flags, or overlapping transactions
  would defer it for ever. But then: an entity is flagged, linked from a live one, seen through that link
  by a transaction, unlinked, and ages past retention while the transaction is open. The flag is older
  than the transaction, so the fence holds, and nobody pardoned it. Found by reading the model's `held`
  invariant against the code. Any change since the flag now spares the entity.
- **Hiding a swept entity in the answer is enough.** It also hid the entity that the same transaction
  then created under that id. The filter now sits between the snapshot and the transaction's own writes.
- **A bounded survey from any member of a huge component finds something to remove.** Not if the
  component's upstream end is further away than the bound; a test reported a cycle in a plain chain. The
  sweep now walks upstream first, and detects a true cycle by coming back to a landmark.
- **The collector's tombstones need a marker of their own.** They do not: one is the collector's exactly
  when its stamp is that of the source's `SWEPT` record.

## Silent nodes

A fence needs every node's word. Ten minutes of waiting for a dead one was too long, and passing over it
at once breaks what its transactions hold. A node has a lease of 120 s, counted from when the coordinator
last *heard* it, since a cut may be one-way. While that has lapsed, its transactions older than the
lease cannot write, and go on reading.

A retired node keeps its row, so once stopped it was silent for ever: every new coordinator waited 150 s for it, and
the fence stayed 150 s behind from then on. Skipping retired nodes is unsafe, since they still serve clients. Turning
those away at the retirement would break clients that were told to use that node. So the node signs off when it stops:
it ends its transactions, and marks its row. Started again, it clears the mark before it serves. One that is killed cannot
say anything, and still counts as silent.

## Do the tests notice?

Eight bugs were planted one at a time, and the simulation's named tests caught each: no fence, pardons
ignored, no check of youth, no sparing downstream, no validation at the commit (6 of 40 seeds of the
race), old flags trusted, and a tombstone dropped over a held version or over an inherited record. The
random test, with faults, real passes and lossy marks side by side, passed 400 seeds.

## Half a million entities

`./branchgraph probe sweep`: three nodes on five cores, chains of 8 entities with two links each to live ones, and 16 clients
that commit to `main`. Their p99 without a sweep is 11 to 14 ms. Each row is one run, all but the last with a CPU profiler attached, and a fifth to a quarter of
the CPU goes to the compiler. The rest of the node changed between the rows too; the first has the former Raft library.

| Version | Pass | Commits: 99%, slowest |
| --- | --- | --- |
| Before | 117 s | 1,763 and 2,689 ms |
| Fewer seeks, and steps that overlap | 52 s | 771 and 1,281 ms |
| Pruning no longer looks up what it removes | 42 s | 65 and 136 ms |
| The same again, without the profiler | 49 s | 58 and 98 ms |

I counted about 17 seeks for each entity. Reads went to the nearest replica, which keeps no rows for long requests, and the
leader then loaded the same rows to check the commit. They now go to the leader, so one seek serves the survey, the judgement and both checks.
Seven seeds in eight had gone with an earlier component, and were still named and read. A target's flag now stays from one round to the next.
The rules of the deleting commit did not change.

Two guesses were wrong.

- **The sweep stalls the commits.** It was pruning. An entity with 62,000 links had just been deleted. For each tombstone that was pruned,
  the leader looked for an older version, and each look walked all buffered changes to that entity: 7.5 s on one lane.
- **A survey can run beside the round before it as it is.** It read its targets' flags while that round had them set, so it set none, and the
  deleting commit rightly spared two thirds of the garbage. They are now read just before they are needed.

Garbage that needs a staged commit is still slower, since each step reads all of it again. In one run each, `probe ring` took 67 s, with commits at
161 and 316 ms, and `probe hub` 19 s, with 85 and 138 ms.
