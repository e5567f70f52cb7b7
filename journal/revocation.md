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

## What remains

A shard whose leader and majority are all cut off from the catalog goes on taking the token's commits. A
call that had begun before the revocation returned may finish.
