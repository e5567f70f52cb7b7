# Who may say that a branch lives

## The problem

Three wrong answers had one root: a node's copy of the catalog can be old, and the node cannot know.

- A look-up of a name used the copy once the catalog had been silent for half of the timeout. The name might have passed to another branch.
- A follower that had not applied a deletion served weak reads of the branch after the deletion had returned.
- Reads of the past ask no fresh replica at all, so they went on until the feed brought the deletion, up to 4 s later.

The first repair (049d8c25) made look-ups `Unavailable` without the catalog, and sent every read of the past to its leader. It was taken back, because
a client could then not open a branch while the catalog had no leader, though all shards worked.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A lease on each node's copy; a deletion waits for all nodes or their leases | With 1,000 nodes, five deletions a second undo the [batching of the feed](quiet-background.md), and any silent node delays every deletion. Without a leader all leases run out, so it does not mend the look-ups either. |
| A deletion waits for a fixed time | At least 4 s for each. |
| Ask a majority of the catalog's members for their copies | A majority has an acknowledged change in its logs, but only the leader has surely applied it. It fails with frozen members, and does nothing for weak reads. |
| **The branch's own replicas are the witnesses** | A weak read already refuses a replica that is over 2 s behind. That is a lease which costs nothing. |

A deletion waits until each replica has applied it or its lease has run out, and so does a fork or a restore that takes the name. It costs one status call to each replica,
whatever the size of the cluster. Commits and weak reads do what they did, less one refresh of the catalog when they meet a deleted branch. A read of the past or of a mirror
costs one more read of a nearby replica when it begins.

## A wrong guess

So that a dead replica should not add 2 s to every deletion, its lease was counted from the first survey that its node had missed. One seed in six then read a deleted branch:
a node was frozen again before the catalog had noted its return. The short cut now needs a node that also refuses connections, and 40 seeds pass.
That was [still wrong](../bugs/branches/absent-replica-vouches-for-deleted-branch.md), and the short cut is gone.

## What remains

A mirror's name has no witness, and is `Unavailable` while the catalog is silent but not cut off. [Lists and tags](../bugs/import/old-lists-and-tags.md) always need the catalog, and a
cut-off node [says that its names are in doubt](../bugs/branches/former-holder-of-a-name.md).
