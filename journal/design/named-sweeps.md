# Remains name their sweep

## The problem

Each copy of a branch prunes [remains](remains.md) at its own time. A merge that finds them on one side and nothing on the other must know whether the other has pruned them, never had the entity, or deleted it.
Remains that a merge has carried have that merge's stamp, so nothing said where they came from. Two things stood in for that:

- If the other side held every snapshot that this side had merged, the remains had to be from the common past. One merge of a third branch spoiled that, and a limited merge fooled it.
- `main` kept the remains of all that it had sent, for as long as the partner had an older study. That (`Studies`) missed a scenario at home that merged a study.

## What is stored

A collected header has 20 more bytes: the cluster, the branch, and the stamp after the snapshot that the sweep judged. The top bit of `since` says that they are there, so remains of data formats 3 and 4 read as before.
Syncs, backups and restores copy remains as bytes, and needed no change but a new chunk format. A merge copies the name from its source's header, and a `put` copies it to the former header.

| Choice | Why |
| --- | --- |
| Only headers have the name | Props and links count only where their entity's header does. An entity with three links would otherwise pay 140 bytes. |
| The stamp is not the commit's | That is not known when the records are written. A snapshot between the two has the entity live, and remains always count if a base has it live. |
| The name is stored, and not read from the version's layer and stamp | A fork that travels as a difference gets other layers and stamps. |

## The rule

Remains count for nothing if both sides hold their sweep, no base has the entity live, and one of these has no record of it at all:

1. Every base. There is then no deletion to lose.
2. A snapshot that descends from the sweep. It had these very remains, so only pruning can have taken them.

**Wrong guess:** *any side that holds the sweep and lacks the remains has pruned them.* A side that only merged the sweep may have had the entity and deleted it, and its tombstone is pruned too in time.
`NamedSweepsTest.deletionStillCountsOnceItsTombstoneIsPruned` stages that.

**What failed: deleting `Studies`.** Without it, `main` prunes what a mirror keeps, and a scenario that merges `main` afterwards never gets those remains. Against a base in the mirror it seems to have deleted them.
I covered that with a third case: a side that merged the sweep on the sweep's own cluster, where the base is a mirror. It passed 2,500 fresh histories, and then three of the next 190 failed.
Two missed a conflict, since the side had really deleted the entity (7310011 and 7310033 of `withAPartner`). One had a conflict too many, since the lack had passed on to a fork on the partner (6300084 of `variedWithAPartner`).
The stored records of the two situations are the same, so the case is gone and `Studies` is back. Keeping users' tombstones would not tell them apart: neither a sync nor a merge passes on the deletion of what its base lacks.

`Studies` kept the remains only if the partner had something older than the sweep. It has since given way to [a rule that counts every older hold](../bugs/merge/scenario-seems-to-delete-a-reused-id.md).

A named sweep also proves that every later revival has its mark. So an id that both sides used again, and one deleted, needs no look at what they have merged.

## What went, and what stays

The guess from what the sides have merged is gone, with `Ancestry.holdsAllMergedBy`.

| Stays | Why |
| --- | --- |
| `Relatives` and `KeptRemains` | They keep the remains of entities that another branch has *live*. A name helps only where some remains are left. |
| `MissingRecords` | It explains what has no remains at all: sweeps of formats 1 and 2, and bases of a forgotten partner. |
| The comparison with the stamp at which the sides parted | It works record by record, which the name cannot: a merge may carry a prop inside the header that the sweep left as a record of its own. |

Where remains without a name would decide, the merge stops with `deleted or collected`. Preferring the side that has the entity takes it for a new one.

**Cost.** For each collected header that a merge reads and whose sweep both sides hold, one look-up in each snapshot. For each sweeping branch, one read of a marker on each side.
