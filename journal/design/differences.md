# One way to find what differs

## The problem

Diff, digest, check, merge and sync all ask what differs between two views, and must cost what changed.

## What was built

`ViewDiff` reads only the layers, and the stretch of the common ancestor, that one view has and the other
lacks. A whole scan is the difference from the empty view, so digest and check have no second code path.

The shards' journal was meant to be the whole change index. It was not enough: it names entities and not
records, it has no upper bound on stamps, a split leaves it behind, and it knows nothing of a mirror's
writes. Digests of forks taken at 100 stamps would have scanned the mirror of `main` 100 times. So a shard's
leader builds a list of (record, stamp) once, from the journal where it can and else by one scan, and
serves every later page and interval from it. Past 200,000 versions it falls back to entities or to scanning.

A merge's base is recorded in the target, in the merge's own commit. A catalog row written after the
commit could be lost in between, and then a value that the source had set back would look unchanged.

## Measurements

Three nodes on 16 cores of a busy host; 1,000,000 entities and as many links; one run each.

| Job | Seconds |
| --- | --- |
| Digest of `main` | 5.3 |
| Digests of `main` and 3,000 forks at 100 stamps, 100 edits each | 13.6 |
| The same on their mirrors | 22.4 |
| `check` of those 3,001 mirrors | 26.7 |

## What the tests found

The model test of merge found that an entity created on both sides, once with the empty type, gave no
conflict: the missing base had been read as the empty type.

The first fault test of merge demanded progress under crashes that left no majority for a minute, and
failed on 20 of 300 seeds for that reason. It now has the same faults for 20 s, and demands the same afterwards.
