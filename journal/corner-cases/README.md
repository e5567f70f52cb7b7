# Corner cases

The manual of 0.6.0 had 534 kB, and its guides read as lists of fixed bugs. It now has the rules that a user can apply, and the reasons for the design.
These pages keep the rest as that manual had it: what happens in rare cases, and the thresholds that the code had then. They are not kept up to date.

| Page | Subject |
| --- | --- |
| [import](import.md) | Odd files, corrected tables, links in doubt |
| [merge](merge.md) | Routes, limited merges, reused ids, reverts of imports, and how long remains are kept |
| [sync](sync.md) | Lost histories, repositories in dispute, chains of folders, and quarantines |
| [clients](clients.md) | Frames, threads, failover, and Bolt in a partition |
| [cluster](cluster.md) | Thresholds for balance, slow machines, gates and the heap |
