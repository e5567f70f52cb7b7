# A local cluster's folder and its tallies in memory went separate ways

Found by a model, testing the [wait after a boot](../../design/boots.md) independently, before its release. The tally in `/dev/shm` was named after the path of the node's notes, and nothing removed it.

- A cluster with one replica did not start after a cold copy of its folder was put back in the same place: "its log ends at batch 8 of 27". Release 0.3.2 started, since the notes went back with the folder.
- A move of the cluster's folder counted as a boot. With one node empty or [refilling](moved-during-refill.md), the others waited for `retire --lost`.
- Each node left a file until the next boot. One machine had 428 after an hour of tests.

**Cause.** A path does not say which folder it is. The same path may hold another copy, and the same folder may get another path.

**Fix.** `up` gives the cluster one folder in memory, and stores its random name in `run/memory`. Whenever it starts a cluster of which no node runs, it renames that folder. So the first copy that starts gets the tallies, wherever it lies,
and every other starts as after a boot. A tally's own name now depends only on the node's address. A node without `--memory-dir` takes a folder named after its user and its notes.
So does a node of `up --address`: its cluster goes on elsewhere, and it may confirm a revocation on another folder, which must outdate this one's tally.

A temporary cluster deletes its folder. For the others, `up` keeps a list in the user's state folder, and frees the memory of listed clusters that are gone.

**Not chosen.** `down` could delete the tallies, but a node that is emptied before the next `up` would then need an operator. A sweep of all `/dev/shm` would hit clusters whose folders are only out of sight, as in another container.

**Cost.** A deleted cluster's few bytes stay until that user's next `up`. A stopped cluster that is moved loses its tallies if another cluster is started first, which counts as a boot.

**Test.** `ClusterMemoryTest`.
