# Weak reads were 28 s old after a power cut, with no partition

It was seen once on real processes. The simulation shows the same when the comparison is held up; what held it up that time is not known.

**How it showed.** `torture promises --nodes 4 --scale 0.1`, seed 1707124017, on a machine with a load of 190 on 32 cores. Four of 16,825 weak reads of `main` broke P4, within one second and through three gateways.
They had a snapshot from just before a power cut of all nodes, which lacked their clients' last commits, and they reported the greatest age. All other promises held.

**What is known.** They came 15 s after the first shards had entered the new era, which is `EraCheck.COMPARING_MAX`. From then on a shard that still waits to be compared counts as cut off, and weak reads drop back to what it had before.
That rule is older than this release. The last shard entered the era after 8 s, and all nodes counted as healthy after 12. So the comparison was still not recorded 7 s after it could begin, where an earlier one in the same run took about 2 s.
In those seconds a move began, four shards changed their leaders, and one node missed a call's deadline. The comparison logs nothing, so I cannot tell which of those held it up.

**Tried.** Four more power cuts beside moves, under the same load of the machine, broke nothing. Nor did five on the build from before heartbeats carried stamps, which came back no sooner.

**It is an old bug, and no stated limit.** P4 excuses a shard that has not resumed or is cut off, and says that overload never ends in an old snapshot. But `Fallbacks` took `held_long` for a cut, also if all shards have resumed and are within reach.
`SlowComparisonTest` delays only the comparison's calls, by 4 s. Weak reads then lack the last commit and report the greatest age, on 40 seeds of 40. So they do on dd365ff4, before heartbeats carried promises. Whether those make a slow comparison likelier was not measured beyond the runs above.

**Fix.** `held_long` counts as a cut only while the comparison cannot be made: the reader's node does not reach the catalog, or one of the branch's shards has not resumed or has its majority out of reach. Otherwise the read waits, and is refused at its timeout. No message has changed.
The price is a refusal, where there was an old snapshot, in the seconds between a heal and the verdict, and if only the links between the catalog's leader and a shard are cut.

**Tests.** `SlowComparisonTest.weakReadsAreFreshOrRefused` failed on every seed, and now passes 16. `aCutMeanwhileLeavesBothSidesAnOldSnapshot` keeps the reads on both sides of a cut. `oneThatLacksACommitSaysThatItIsOld` demands the true report of age, and fresh reads once the shards are compared. It passed 40 seeds.

**What would name the delay.** A line in the log for a comparison that leaves shards out, with their reasons.
