# Reading an entity that has thousands of links

> Partly replaced. The caches named here are now [one row cache](row-cache.md). The rules for the lists that a client keeps remain.

## Problem

A weak read returns an entity with all its outgoing links. Under Zipf 0.99 the hottest entity gets 7% of the reads
and gains 0.017 links with each commit, so both its length and its readers grow with the rate, and the cost with the
square. Each read shipped and decoded every link, and each write copied the leader's whole row. `main-only.json` could
not hold 8,000 commits a second on six cores, nor one hot fork 15,000.

## What the client names

Every read still goes to a node, so nothing can be stale. The question was what to do when the snapshot is earlier
than the list that the client holds. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Read the whole list | Any transaction that reads twice would, since other reads move the list on meanwhile |
| Raise the snapshot to the list's stamp | Helps only a first read, and makes it wait for a leader where a follower would have done |
| Offer a list that is a second or two old | Each read then carries all of that time's changes |
| **Go back: find the links written in between, and read those at the snapshot** | Two more small reads, only when needed. It waits 100 ms at most, and else sends the list |

Answers out of order need nothing from the node: each request keeps the immutable list that it named, and the cache
takes the result with the higher stamp. The list is an array of chunks, so an edit copies one chunk and the index.

| Trap | What stops it |
| --- | --- |
| Tombstones since the list's stamp were pruned | The replica reports its horizon after the scan. The gateway's catalog may be behind |
| A branch's name, or in time its id, is used again | The version names the id, and an id is freed only below the horizon |
| Another cluster at the same address | The version names the cluster too |
| All disks went back to copies | A node trusts no version from before its start |
| The snapshot drops back below a link that only the client has seen | The version says since when the list is unchanged, and that counts as read |
| Buffered edits, or entities hidden after a sweep | Such a transaction gets neither changes nor a version |
| The pages of a first read come from different stamps | Each page has a version, and they must agree |
| Mirrors and restores write at foreign stamps | Mirrors get no version, and none counts from before a restore settled |
| Strong transactions must register what they read | They read the list |

Deletes, collection and large merges need nothing: they write a version of each link, and a merge is unreadable until it
is whole. With the horizon checks taken out, `HeldLinksTest` failed on 4 of 8 seeds, and without the rule for dropping back on all.

## Late reads

With changes on the wire and rows in chunks, a profile at 8,000 commits a second had 1.0% in rewinding and 0.8% in
writing rows. I took the job for done. Overloaded, it was not: reads then run seconds late, and cost more for being late.
These are single runs of `main-only.json` with a profiler attached, at 20,000 offered, with `mix.strong=0` and 50,000 entities.

| A record newer than the snapshot | Commits a second | CPU in `LayerScan` |
| --- | --- | --- |
| Is found by stepping through its versions; with many, the entity is scanned | 4,400 | 48% |
| Takes one seek | 5,300 | 27%, mostly scans |
| Takes none if the long row knows that it is new (80488ea) | 17,600 | 22%. Each seek for a prop walked all of the entity's writes in the buffer |
| **Comes from the versions that were replaced last, kept once an entity's reads have met a newer one** | 20,000 | 4.7%, and 3.2% for keeping them |

## Result

51b019c against itself without these changes, in turn, with three seeds. Three nodes had six cores and the generator two, on a
machine that was busy with other work. Content was 500 bytes. The hot fork is `mix.json` with one fork and 50,000 entities.

| Workload, offered rate | | Commits a second | Nodes' CPU per commit, µs | Client's, µs | Weak read p99, ms | Weak edit p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `main-only.json`, 8,000 | old | 7,479 / 7,219 / 6,352 | 576 / 569 / 693 | 118 / 140 / 171 | 2,163 / 1,458 / 3,654 | 5,177 / 1,475 / 4,784 |
| | new | 8,015 / 8,018 / 7,997 | 510 / 538 / 528 | 54 / 52 / 53 | 16 / 16 / 12 | 38 / 41 / 32 |
| One hot fork, 15,000 | old | 5,443 / 4,609 / 6,192 | 503 / 593 / 571 | 303 / 346 / 240 | 6,291 / 8,585 / 2,327 | 7,438 / 6,750 / 4,784 |
| | new | 15,065 / 14,962 / 14,720 | 194 / 236 / 233 | 29 / 40 / 34 | 24 / 57 / 1,004 | 49 / 172 / 1,294 |
| `mix.json`, 15,000 | old | 14,992 / 14,983 / 15,015 | 251 / 254 / 216 | 33 / 33 / 29 | 8 / 8 / 6 | 16 / 16 / 10 |
| | new | 15,019 / 15,014 / 15,027 | 253 / 238 / 235 | 36 / 33 / 31 | 9 / 8 / 7 | 20 / 13 / 12 |

On `mix.json`, whose lists are short, the ratios of new to old CPU were 1.01, 0.94 and 1.09 on the nodes and 1.10, 0.99 and
1.04 in the client. The old build's own runs differ by more, so a cost of a few percent is neither shown nor ruled out.

## What remains

The caches named here have since been [joined](row-cache.md).

- On `main` and on the hot fork, strong transactions still queue for the hottest entities: their p99 was 5 to 28 s.
- The nodes' CPU on `main` is spread over the log, the sockets and the compiler. All of `LayerScan` is 6%, mostly first loads of cold rows.
- Above 8 MiB of links, about 140,000, the row is not kept, and finding the changes scans the store. They still travel alone.
- A list is fetched whole by each client once, and by every strong read.
