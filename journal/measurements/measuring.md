# How the benchmark measures

## New forks for each attempt

The mix adds links to Zipf-hot entities, and a read returns all of an entity's links, so reads get dearer
with every commit. For `night.json` the expected extra links per read are the link rate times the chance
that two operations meet on one branch and entity, about 5e-5: at 80,000 commits/s that is 0.7 more links
per read for every second run. This was calculated, not measured. A search of 40 s followed by several
attempts on the same branches would have measured the length of the search, and a step down could fail
because of the attempt before it. The peers start each run on fresh data. So each attempt forks anew at the
stamp where loading ended. `main` cannot be renewed that way, which counts against `main-only.json`.

## The basin's shape

The first idea was to number entities level by level. But with seconds of retention an entity must be
attached in the commit that creates it, and a level can only be attached after the one above: 2,000
rounds in turn. A stem with small tributaries loads the stem first and everything else in any order.
Uniform cross links would have made the graph about as deep as its logarithm whatever `depth` said, so they
only lead towards `root`; a test measures the depth by breadth-first search.

## Several generators

Result files merged afterwards cannot check amounts, because the check needs the union of what all
generators touched, and then access to the cluster. A start time needs agreeing clocks, and cannot follow a
search. The generators therefore meet through a branch of the cluster under test. That costs a few
commits between periods and none inside them.

## Amounts

Summing every amount on 3,000 branches is 600 million reads. Each touched amount is compared with the
acknowledged transfers instead, which is cheaper and stricter: a transfer that is lost or applied twice
leaves the sum unchanged.

## Finding the rate

The first search bisected with trials of 4 s, and then only stepped down. It ended well below rates that held
when given as fixed. A bisection takes each verdict as final, and the early ones came from nodes that were still
compiling. The trials also shared one generation of forks, whose reads grew dearer as the search went on.

Now the short trials only give an estimate, by a staircase that can return to a rate that failed. The verdict
comes from full attempts, which may also rise. In one run beside other load, trials failed from 15,000 commits/s
down to 1,500 and then held again up to 16,000; the attempts went on to 21,000.

Keeping the best attempt that held, while trying higher ones, would save repeating it. But the sync needs that
attempt's forks, and keeping them gives the collector twice the work in the next. So the last attempt is the result.
