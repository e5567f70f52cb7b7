# A repository of backups, and pruning mirrors

## The problem

`backup --out` left the chain to the operator: keep the last stamp, pick a new folder, work out which
folders may go. It could not write to S3. Mirrors of deleted scenarios stayed on the partner for good.

## The repository

| Choice | Alternative | Why |
| --- | --- | --- |
| A backup exists once its index does | One catalog object that every backup rewrites | Two commands at once need no lock, and no conditional write, which not every S3 server has |
| Stamp, parent, time and size are in the index's name | Inside it | `list` and `--keep` cost one listing, not a read of each index |
| The index has each chunk's run and first key | Read each chunk's head, as a folder's restore does | That is two more requests for each chunk, before any loading starts |
| `--keep` removes whole chains, and starts a new one when the present one is too old | Fold old backups into a new full one | Folding needs a cluster, or a second implementation of applying chunks. The cost is up to twice the time stored |
| The restore is planned before the index is written | Trust the cluster's record of earlier backups | A backup that could not be restored then fails tonight, not on the day that it is needed |
| AWS's SDK, on the JDK's HTTP connection | `aws-lightweight-client-java`, 0.1 MB | The SDK has profiles, instance roles, retries, paging and checksums, which we would otherwise write |

Two commands can race: one goes on from a chain while the other removes it. The remover deletes the
full backup's index and lists again, and the writer stores its index and lists again. At least one
sees the other. The remover then puts the index back, or the writer fails. No test forces this race.

A cluster that was founded anew, with the old timer still running, would make its empty graph the
latest backup, and `--keep` would in time remove the real ones. So only a cluster and those restored
from it may write to its repository.

One branch is restored as a mirror, which is forked and then deleted. That needed nothing new on the
nodes, and the fork knows its descent, so it merges. It loads the branch's ancestors again even if the
cluster has them, which at the customer's size is 30 TB for one scenario. That is still to be solved, as
are resuming and moving the bytes from the nodes. The index is read whole, which will not do for
millions of chunks.

With the SDK's default, a checksum that trails a chunked body, SeaweedFS 4.18 refused at least one of 1,100
small writes from 16 threads as having a bad digest. The checksum now goes in a header.

## Pruning

The obvious rule deletes each matching mirror whose name the source lacks. After a restore or a
rollback, that deletes the only copy of every branch that the source has lost. So the source must show
that it once had the branch. I first asked for the deleted branch's row, believing that the partner's pin
keeps it. It does not: the row goes after one retention, which is just when the next night's sync comes.
Now the mirror's last stamp and branch must be in `SentLog`. The cost is that mirrors from over 128 plans
ago, or from the cluster that this one was restored from, have to be deleted by hand.

`--verify` needed two calls of its own, because a partner's token may read nothing. They hand the
request to the ordinary digest after checking that every snapshot in it came from that partner.
