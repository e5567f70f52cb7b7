# Where the tests' time goes

## The problem

A full run took 23 to 48 minutes on 32 cores, and every change waits for one. The goal is 12. The guess was that the cores idled, and that a better order would be enough.

**That guess was wrong.** Counted by control groups, a run takes about 33,000 core-seconds: 18,000 for real clusters, Python and the modules, and 15,000 for the simulation and the checks. Twelve minutes of 32 cores are 23,000.
All figures here are from a machine that ran other work at a load of 100 to 400, and whose host withheld 3 to 22% of its time, so they overstate. No run had the machine alone.

## What was tried

| Change | Before | After |
| --- | --- | --- |
| One warm compiler in Maven's JVM, in place of a cold one for each source set | 430 core-seconds for a build with its tests | 165 |
| The checks run on a copy, beside the tests, and nothing is built twice | 13 minutes before the first test | 2.5 |
| Less inlining in the simulation's JVMs, six classes | 202 core-seconds | 108 |
| Only the first compiler there | | 103, but its longest class was twice as slow. Not taken |
| The parallel collector and huge pages there | 222 | 202. Not taken, since nodes size themselves by the heap that a collector reports |
| Less inlining in the real nodes, three classes | 169 | 142 |
| Only the first compiler there | | 121. Not taken, since no real node would then run optimized code |
| Four modules at a time, with two classes each | 1,200 s | 430 |
| Python's files in five processes | A third of the tests in 9 minutes | All in 9 minutes |

Before the change of inlining, the optimizing compiler had 42% of the simulation's processor time and a third of the nodes'.

## Traps

- `-DargLine` does not reach `@{argLine}`, which Surefire reads from the POM alone. Three settings that gave the same time showed it.
- Surefire's `balanced` order starts classes that it has no time for first. With a partial list, the longest ran last.
- Python's workers must collect the same names, so a random seed cannot be a parameter.
- Two classes of `tools/cli`, `AttemptTest` and `BusyHubTest`, are in other packages, and no pattern of `./test` had matched them. It now lists the files.
- Fixed sets of cores for real clusters would idle once those tests end. The simulation is in the kernel's idle class instead.

## What is left

- Starting nodes took about 28% of the real clusters' time. They now start from [the archive of classes](start-up.md#nodes-too), which saves a third of that. A full run with it took 782 s alone, against 1,381 s before. Not all of that is the archive: the machines differ.
- A few classes are too long for one JVM: `CampaignTest`, `ContainmentTest`, `MergeTwinsTest`, `HotForksTest`, `HotEntityTest` and `ExtremeJobsTest`. They must be divided before more cores help.
- Many tests of `tools/cli` start a cluster of their own without injecting a fault.
- The simulation's profile is flat. Its largest item, the checks of the consensus, takes 8%.
