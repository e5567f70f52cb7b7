# Merging what was reviewed, and naming its authors

## The problem

Modelers met three traps. `diff main fork` showed 201 changed entities, of which one was the fork's. A merge took an edit that a third user had made after the review. And the target's log credited it all to the merger.

## `merge B@WHEN`

A merge already pins one snapshot of its source, so only its choice is new. Three things were not obvious.

- **The stamp is part of the source's text.** A node of an earlier release would ignore a new field, and merge what nobody had reviewed. It refuses a name with `@`.
- **A pin's key is its stamp**, and a merge that found its key taken waited for a newer stamp. With a named stamp it would have waited for ever. A pin that is already a base is now simply used. One whose merge is under way is waited for, and revoked after 10 s like that of a merge in the opposite direction. Since two merges can now have one key in turn, each knows its own trial by its time.
- **A stamp from before a rebase** merges the branch that had the name then. The rebased branch holds that snapshot, so the next merge finds it as a base.

## `diff A...B`

One call finds the bases, and the ordinary paged diff does the rest. Several bases are no longer rare: update a fork from `main` after its review, merge the reviewed snapshot, and there are two.
The merge reads them as one graph with marks where they disagree, which no user can read. The diff instead starts from one, and leaves out what any other has just as the source does.

## Where the authors come from

| Option | Verdict |
| --- | --- |
| An author on each record | Grows every record of the night |
| A row for each branch and author, written as commits are applied | Complete past retention. But it is a new stored format on the path of every commit, and must follow splits. Not built |
| **The journals, at the time of the merge** | Built. Commits pay nothing |

The search for a base already knows how far each side holds each branch. So the commits that a merge brings are, for every branch, one range of its own log, also those that came through other merges or from before a rebase.
A shard leaves out the authors who are known already, so it returns a page or two however long the log is. It still has to read it.

Where a log is gone, the note of the merge that passed its commits on stands in. Otherwise the result says that it may be partial. That is so for a fork that is older than retention, and for a mirror.

The model found one error, in 7 of 100 seeds: a pick leaves no marker, so nobody had asked whether the target held the pick's source, and its author was credited again.

## Where they are kept

Twice. The end of the commit's message has them, as it has an import's mark, so the log and `watch` need no further read. Users may no longer write that mark, or they could forge authors.
But a mirror and a restored branch have no journal. So the same note is a record under `root`, which travels like a marker. It even parses as one, of a cluster that cannot exist, so partners of earlier releases store it and pass it on, and the chunk format stays as it is.

With the record alone, each page of a log would scan all notes, since a key cannot hold the stamp of its own commit. A copy's log does just that.
It lists the merges as entries of their own. Adding them to the entry of their sync would lose all but one, and a mirror's first sync has no entry.

A note takes about 150 bytes and stays for good, as the id of its request does.

## How it is checked

In `ReviewTest` a snapshot is a set of commits. Forks, merges of earlier snapshots in all directions, picks, rebases, deletions and passes are played, under faults on every third seed. Each diff, result and list of authors must equal the model's, and so must the logs of a mirror and of a restored cluster.
200 seeds passed. A partner of release 0.4.1 took the notes, backed them up, and passed them on unchanged.
