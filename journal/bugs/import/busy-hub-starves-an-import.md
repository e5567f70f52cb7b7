# An import of a hub's links stalled while others kept adding links to that hub

**Found by** a model, testing the fix of [blind writes](blind-writes.md) independently. No release had it.

**How it showed.** An import of 50,000 links from one hub had not ended after 300 s, while a program added ten links of another type to it each second. Release 0.4.0 took 16 s. Without a writer, 800,000 links took 105 s instead of 50.

**Cause.** Each commit was a strong transaction that read all links of its sources. So any new link of the hub was a conflict, smaller commits read just as much, and the time grew with the square of the links.

**Fix.** A listing can name the types and targets that it wants (`ListLinks.among`), and then reads only those keys. A commit uses that at an entity with over 1,000 links, and at any entity whose edits alone have met a conflict.
It still notices every change to a link that it writes or removes, or to one parallel to it. What the whole list showed besides, that another import of the same table has added or removed a link there, is checked once after the last commit, in a read that cannot conflict. If so, the import plans again.

Two more causes of the same stall went with it. All edits of a source were one group, so a single changed link put off thousands; now only a reach's stay together. And the commit that attaches entities to `root` read all their incoming links; after a conflict it now reads only the link from `root`.

**Weighed and dropped.**

- Reading only the links of the file's types needs no new request, but stalls beside a writer of the same type, and still reads the hub for each commit.
- A condition on a link, like those on props, would be a new entry in the shards' logs, and unusable until an upgrade is finished. The new field concerns only the node that gets it. One of 0.4.0 ignores it and lists more, which is slow but right.
- Narrow reads everywhere would take a request for each source, where one now serves a thousand.
- Committing a hub's edits as many small transactions at once was built, on the guess that waiting for one commit after another took the time. It stopped the shard: for each key, a reader sorted the hub's up to 1,024 newest changes anew. `Memtable` now sorts them once for all when that adds up.
  Even then 400,000 links took 36 s and 800,000 over 90 s, since one lane does all the work. So that was taken out again.

**Cost.** Each link is looked up before it is written, so the rate is even, but about a third of that of 0.4.0's blind writes. On one node of a loaded machine, 800,000 links took 65 and 74 s, and beside a writer 79 and 82 s; the command of 0.4.0 took 21 and 19 s.
Each hub is read once more. Of two imports of one table that meet at a hub, the later may write before it notices the other, and is then not asked whether its new link corrects the other's.

**Test.** `BusyHubTest`, and in `ImportBesideOthersTest` the cases `aHubsLinkKeepsThePropThatItGetsMeanwhile` and `ofTwoCorrectionsOfAHubTheLastToEndWins`.
