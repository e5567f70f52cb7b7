# Copies keep their commits' stamps

## The problem

A merge drops a candidate base if another base holds all of its commits. Stamps pass without commits, so it has to ask whether
a branch has a commit between two stamps. Two things blurred the answer, and the twin histories of [remains.md](remains.md) had to leave those merges out:

- A sync gave every record the stamp of its stop. A commit just before a fork then seemed to lie after it, on any copy that lacked that fork's stamp.
  One base became two, with `(bases differ)` conflicts that one cluster would not have.
- Pruning removed all that a commit wrote, if that was tombstones over nothing, or garbage. Two bases became one.

## The rule

**The last commit before each readable stamp leaves a version under its own stamp, in the branch and in every copy.** A sync ships the stamps as they are, and a stand-in if that commit changed nothing. Pruning leaves one empty tombstone where it would leave nothing. The question then needs only the later of the two snapshots.

A branch's commits and its ancestors' form one line, so the question is asked of the whole view. That also covers a copy which stands on another stamp of its parent than the fork's.

## Options that were reasoned about and not built

| Option | Why not |
| --- | --- |
| Keep the stops' stamps, and send each stop's last commit beside them | Every chunk would write one record for each stop to the root's shard, or the catalog would hold them. A first sync has millions of chunks and thousands of stops. |
| Name each snapshot by its last commit when it is forked or merged | That is a call to every shard of `main` for each fork and merge. |
| Merge the bases into a virtual one, as Git does, so that a needless base does no harm | It needs the bases' own base, which is just the stamp that a mirror lacks. |
| Let pruning note the vanished stamp in the catalog | Thousands of shards would write one row. |

## What else depended on the stops' stamps

An entity's history on a mirror listed one revision for each sync. It now groups versions by the stop that first shows them, since the states in between never existed there.

The collector took everything in a fresh restore for young. With true stamps it would have removed an old entity that was unlinked a minute before the backup, whose
tombstones a backup does not carry. It now leaves a restored branch, or a fork of a mirror, alone for one retention after that stamp.

Wrong guess: *any unused key will do for the tombstone.* The first had no texts after its part, and so began the keys of the root's merge markers. A scan that resumed there never ended.
