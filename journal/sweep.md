# The sweep is a strong transaction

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
