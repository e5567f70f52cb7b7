# An hour of the night on five times the memory

**Question.** Do the p99 and the memory stay flat for an hour when the data do not fit in memory, also while the last night's forks are erased? One shared machine cannot keep an hour quiet, so ten small ones ran it, in about 30 core-hours.

**Answer.** Memory nearly does. The p99 does not: it was about half higher in the last third. Nothing was refused, and all checks passed. It is one run, of 1a7a4a24, whose behaviour is 0.6.0's.

## The run

Nine nodes on machines of 2 cores, each in a control group of 2,000 MiB that includes its page cache, with `-Xmx512m --inherited-kib=15000 --holder-kib=330000` and a retention of 60 s. One generator of 4 cores.
`real-night.json` with 7 million entities of 7,500 bytes, one hub, 45 forks and clients, 3,078 commits a second and `gc_every_seconds=600`. Loading took 471 s, and left 9.6 GB on each node, which is 4.6 times its memory.

A first night of 330 s had p99s of 51 ms for edits and 85 for strong transactions. It failed the check that a pass ends within it, since I had set the passes further apart than its length. Its forks were deleted 29 s before the hour began.

| From minute | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Edits: the median p99 of periods of 5 s, ms | 52 | 44 | 52 | 54 | 48 | 52 | 46 | 60 | 82 | 80 | 64 | 70 |
| Reads | 38 | 41 | 40 | 46 | 40 | 40 | 42 | 41 | 54 | 49 | 46 | 54 |
| Strong | 96 | 80 | 82 | 88 | 79 | 88 | 82 | 92 | 149 | 139 | 120 | 120 |
| The worst period's edit p99 | 133 | 108 | 68 | 70 | 264 | 70 | 186 | 97 | 414 | 463 | 213 | 99 |

- **Erasing the first night's forks** did not show. They were a tenth of the hour's size.
- **The rise from minute 35 is not traced.** From minute 29 to 47 the [fourth full run](whole-test-full.md) shared these machines' virtual network, which may explain the worst of it, but not the last ten minutes.
  The forks had grown by 1.4 GB on a node by then, against 0.7 GB of page cache, so their own records probably began to miss it.
- **Resident memory** rose by 60 to 230 MB a node over the hour, mostly in its first half. No node was killed.
- **Passes** over 21 to 23 million links took 22 to 128 s beside the load, mostly in the scan, and 13 to 15 s without it.

## The figures for planning

| Figure | From |
| --- | --- |
| 4,105 bytes for an entity on one replica: 3,793 of content, which is half zeros, and 312 for the entity and its 3 links | The stores after loading |
| 750 bytes for a commit on three replicas | Their growth over 55 minutes. Retention was 60 s, so replaced versions were pruned |
| 27 bytes for a link, and 194 for an entity with 8 props | One node with 200,000 entities without content: 49.5 MB of tables with 2 links each, and 65.5 MB with 5 |
