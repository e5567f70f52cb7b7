# Weak reads were 28 s old after a power cut, with no partition

**Open.** It was seen once, and its cause is not proven.

**How it showed.** `torture promises --nodes 4 --scale 0.1`, seed 1707124017, on a machine with a load of 190 on 32 cores. Four of 16,825 weak reads of `main` broke P4, within one second and through three gateways.
They had a snapshot from just before a power cut of all nodes, which lacked their clients' last commits, and they reported the greatest age. All other promises held.

**What is known.** They came 15 s after the first shards had entered the new era, which is `EraCheck.COMPARING_MAX`. From then on a shard that still waits to be compared counts as cut off, and weak reads drop back to what it had before.
That rule is older than this release. The last shard entered the era after 8 s, and all nodes counted as healthy after 12. So the comparison was still not recorded 7 s after it could begin, where an earlier one in the same run took about 2 s.
In those seconds a move began, four shards changed their leaders, and one node missed a call's deadline. The comparison logs nothing, so I cannot tell which of those held it up.

**Tried.** Four more power cuts beside moves, under the same load of the machine, broke nothing. Nor did five on the build from before heartbeats carried stamps, which came back no sooner.

**What would settle it.** A line in the log for a comparison that leaves shards out, with their reasons.
