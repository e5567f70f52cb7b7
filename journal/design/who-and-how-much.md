# Who wrote, and how much

## The problem

After a night's run nothing said who had loaded the cluster, who had changed an entity, or that a node had been away. Whatever
answers that is paid for by every commit, and is asked for a few times a day.

## Authors

| Option | Cost for a commit | Outcome |
| --- | --- | --- |
| The user in every version | Bytes for each record, for as long as it lives, and a new format of values | Not built |
| A table from clients' ids to users | Nothing, but a catalog row for each client that ever connects | Not built |
| Half of the token's number in the journal | 5 bytes in the log and 4 in the journal | Built |

The journal is kept at least as long as retention, and past that a revision may fold several users' commits anyway. A stamp names the shard that issued it,
and that shard's journal has the commit even after splits, so one shard is asked for each revision. A large merge is stamped by no shard, and its pieces may be journaled long after its stamp, so the catalog row that decides it is joined by one that names its author.

## Size, rate and last write

The size is the store's estimate for the layer's range, and costs nothing until it is asked for. The journal could give the rest, but finding an idle branch's last write
would scan all of a busy shard's. So each replica keeps a tally for each layer: one look-up in a map for a commit, and one small stored row in 10 s. The periods go by the
commits' own stamps, so no timer runs. The look-up's time was not measured.

A rate alone did not answer the question. On the morning after a run every rate is zero, and the list of the busiest was empty. The stored row now also counts the
layer's commits, which costs no further write. At a split the count stays with the half that has the layer's start.

## The last day

A lost node cannot report itself, so the steward writes its absence to the catalog. Refusals and overload stay in the node's memory, and ride on the survey that runs each second anyway.
Both first counted a cluster's own start as trouble, since a node refuses everybody until it has joined.

`status` could show a shard without a leader during a handover, having asked the successor before it and the leader after. It now surveys again, at most twice, while a new shard
with an answering majority is without one.
