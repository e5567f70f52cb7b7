# Each part of the simulation has its own random source

**The problem.** One `SplittableRandom` timed every message and lane, and also made the users' choices and the faults. One more message anywhere shifted all later draws, so each seed stood for another workload under other faults.
A test that failed on one seed in fifty, as `RestTest` and `LastCopyTest` did, then failed on an unrelated commit. Worse, a seed that had found a bug passed after any change, fix or not: that hid [a wrong merge](../bugs/merge/restored-namesakes-differ.md) in `RoundTripTest`.

**The options.** Only the last was built.

| Option | For and against |
| --- | --- |
| Pass a source to each workload, as `Choices` does for the twins | Explicit. But the tests draw from `world` in hundreds of places, and the next test would forget |
| Two sources, for the script and for the world | Concurrent users and the faults would still draw in an order that timing decides |
| `SplittableRandom.split()` for each part | A split draws from its parent, so one more connection or restart would shift the parent |
| A tree of named sources, with one for each fiber of the script | No test changes |

A child's seed is a hash of its parent's seed, its name, and the number of earlier children of that name. `Fiber.scheduledBy` switches the script's source at each step, so the product did not change.
Clients draw their nodes, ids and waits from a source of their own, and polls of `status` from the cluster's, since their number depends on timing.

**What stays the same,** as `RandomSourceTest` shows: each user's choices, the faults that are drawn, and the delays and losses on a link whose own frames are the same.
**What does not.** A new message delays its two lanes, and elections and races may then go otherwise. A user who draws inside a retried transaction, or picks among what it has read, follows those outcomes. So a seed keeps a bug of its history, but a race still needs a staged test.

**What failed.** Three of about 1,700 tests failed on their new schedules. Two demanded [one of two right outcomes](../measurements/changed-tests.md), and one met [an open bug](../bugs/sync/heir-lacks-unpinned-bases.md) in a new form.

**The pinned seeds.** Every seed got a new schedule, so I undid three fixes to see whether their tests still failed.

| Fix undone | Test | Result |
| --- | --- | --- |
| [A pick keeps remains](../bugs/merge/pick-keeps-no-remains.md) | `MergeTwinsTest`, seeds 2201 and 2399 | Both fail |
| [A merge during a backup](../bugs/sync/merge-during-backup.md) | `MergeDuringBackupTest` | 3 of 3 seeds fail |
| [A put beside pruning](../bugs/collection/put-beside-pruning-of-remains.md) | It had only seed 17 of `ModelTest`, and now has `RebirthsTest` | Fails |
| None: the bugs are open | `MergeTwinsTest`, seeds 2227 and 40078 | Both still fail as marked |

**Where the time goes.** In a profile of the campaign no method had over 5%. The checks of the consensus after each task took 8%, and the compiler 20 to 35% of each JVM, since every JVM compiles the whole product.
