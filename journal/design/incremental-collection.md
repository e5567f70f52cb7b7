# Marks and pruning that follow what changed

> Extended. A pass may now skip its mark, and a busy shard puts off pruning: see [quiet-background.md](quiet-background.md).

## Problem

In the night, `main` takes 2% of the commits, yet every pass read all of it from RocksDB, and three quarters of a pass's CPU
was that scan. Pruning cost more still. Five forks go every second, each lets go of a hold, and that called for a scan of
every shard of `main`, for a twentieth of the time.

## Where the last scan is kept

Only the second option was built.

| Option | Verdict |
| --- | --- |
| On the worker, as a graph that is patched | It would also save sending and indexing. But a resolved link changes its meaning when a fork creates its target, or is deleted, and one restart loses everything. |
| On each shard's leader, as segments | Chosen. The leader has the journal, and knows of splits and terms. The memory is spread as the data is. |
| Follow the commits as they are applied | No seeks, but work on the commit path, for passes that are an hour apart by default. |
| Keep the marks, and trace only what changed | A removed link can strand anything downstream, so it would not decide reachability. |

A segment holds facts and no conclusions: an entity's newest stamp and not whether it is young, every span of a removed link's
life and not whether a fork sees it. The first sketch kept the pages as they were sent. That is wrong, since a fork can be taken
in the past, and then sees a link that the last mark had no reason to mention.

Pruning is in no journal. What it removes changes no verdict, but would stay in a segment for ever, so every 32nd mark reads everything.

## What a hold kept

The journal could lead to the versions that a released hold kept: they were replaced between it and the next hold. But a prepare is
journalled when it is decided, which may be any time later, so that range has no safe end. The pruner sees those versions anyway, and
now notes their positions under the newest hold that sees them. The digest in the log is still what a new leader goes by.

## Measured

Six nodes on five cores, 2,052 commits a second, 240,000 entities, 30 forks. One run with a CPU profile, 50 s of it, the compiler left out.

| Work | CPU seconds | Of that |
| --- | --- | --- |
| Marks | 0.5 a pass | 0.3 is reading the store, mostly by scans, since a fork changes too densely for seeks |
| Pruning | 3.2 in 50 s | 1.6 is walking the records of changed entities, and 0.8 is seeks |

The run before the change was overloaded, so it gives no figure to compare with. In the simulation, `CostTest` counts the store's steps.

I expected the mark to stay the larger part. A round of pruning walks all links of a hub that has gained one, and rounds came
every 2.5 s. They are now 10 s apart, which was not profiled again. The journal has only positions, so a first write, which replaces nothing, still costs a seek.
Knowing better would take a look-up on every replica for every write.
