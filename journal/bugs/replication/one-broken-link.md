# With one broken link, calls were refused although a majority was in reach

**Found by.** A model, testing independently.

**How it showed.** Strong reads and commits ended in `Unavailable` after 10 s. Protecting or deleting a branch could not finish.

**Cause.** A node that was cut off from a leader had no way to it, though a third node reached both. Clients tried other nodes, but not all of them in time, and the cluster's own jobs could not move at all.

**Fix.** When a search for a leader finds only another replica's word for it, the node pings that leader both directly and through that replica. While only the second way answers, it carries the calls (`net/Detours`). A request still takes one way, once. Heartbeats, surveys and the clock go directly, so `status` still shows the cut.

**Cost.** About a second to find the detour, and a hop on it.

**Tests.** `BrokenLinkTest`.
