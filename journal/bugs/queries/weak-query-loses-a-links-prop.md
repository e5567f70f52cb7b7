# Of two weak queries that set different props of one link, one was lost

**Found by** a model that reviewed the manual. It was [first left](../../measurements/narrowed-promises.md) as what weak commits promise, and a second review called it a loss: neither query read what the other wrote, and on a node both props stay.

**How it showed.** `SET r.x = 1` and `SET r.y = 2` both committed, and the link had only one of the two. Such a `SET` also brought back a link that another had just removed.

**Cause.** A link is one record. The query wrote all of it, from its weak snapshot.

**Fix.** A weak query hands its transaction only the props that it changed (`WritePlan.LinkUpdate`). The commit reads the link as it reads the entity of a `put`, lays them over it, and plans again if another writer got in between. A link that is gone gives `NotFound`, as an entity does.
The other writes of a query were checked for the same fault. A node's props are records of their own, and a label or a delete is read at the commit. But a link that is created under a `~key` overwrote one that another had just created, so that is an update too. Strong queries need neither, since their reads are checked.

**Weighed and dropped.** To refuse the `SET` would break programs that have no rival. A flag in `Edit` would have made it public, and a node of 0.4.1 would ignore the flag and drop the other props. `AlreadyExists` for the second keyed link would make weak `MERGE`s fail that pass today.

**Cost.** One more read of those links at the commit, in batches of 1,024. It was not timed. A commit that keeps meeting other writers of a link queues for it after two tries, and can end as `Unavailable`.

**Test.** `WeakLinkWritesTest`.
