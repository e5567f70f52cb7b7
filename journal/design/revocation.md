# Revoking a token across a partition

## The problem

A gateway checked tokens against its own copy of the catalog only. After a partition it reached the
shards' leaders before its feed of the catalog had recovered, and a token that had been revoked meanwhile
committed in that gap.

## Options

None was timed; they differ in what they guarantee.

| Option | Outcome |
| --- | --- |
| Commit only under a lease from the catalog | A catalog without a majority would stop all commits. |
| Refresh the catalog before a commit, if it can be reached | The partition can heal between the failed refresh and the commit. |
| The commit names its token, and the shard's leader looks it up among the revoked | Built: 8 bytes and one lookup in a set. |
| For other calls that change something, refresh the catalog first | Built. They are few, and most need the catalog anyway. It costs each a round of the catalog's group. |

The wrong guess was that a leader is always on the informed side. One seed in 20 of the simulation still
committed: after a short partition the node that was cut off can still lead its shard. So a revocation now
returns only when every node has confirmed it, or after 4 s, by when a silent node has lost its shards.

Returning success after those 4 s was the second mistake. On six nodes, a copyset that was cut off from the catalog kept its shards, and took the token's
commits 30 s after the command had succeeded. No wait can mend that, so the command now names the nodes that have not confirmed, and fails. Two things had to change with it:

- Nodes marked absent were not even asked. They are exactly the ones that may be cut off.
- A node's copy of the catalog is written without a sync, so a node could confirm, crash, and come back cut off with the token good. It now flushes its store first.
  The other way, to accept no token after a start until the catalog has answered, would have stopped `status` and `export` just when an operator needs them.

## What remains

A node that was named goes on accepting the token. Calls that are under way [stop](../bugs/branches/work-outlasts-its-right.md).
