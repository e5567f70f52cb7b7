# Hot shards pass from one overloaded machine to the next (open)

**Found by.** `HotForksTest`, whose one seed failed when the fixes of 0.5.0 changed its schedule. Its settled edit p99 was 1,061 ms against a limit of 100.

**It is older than those fixes.** Five seeds were played on each side of joint consensus and the lease. The table has the worst edit p99 of any 3 s after the first 15 s, in ms.

| Seed | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Before (9adad284) | 132 | 113 | 79 | 3,586 | 101 |
| After | 1,769 | 97 | 82 | 6,883 | 147 |

So the test had passed by its choice of seed. Five seeds cannot say whether the fixes made it likelier.

**Cause, from the log of seed 1.** A lane that is 100% busy makes its whole machine answer late. The placement controller then moves all that the machine leads, and two hot shards of one copyset, 83 and 84, get the same successor.
That was n13, then n8 at 17 s, n3 at 26 s and n13 again at 32 s. Each was full at once, and its machine late within 5 to 6 s. The split that would help came at 17 s, and its halves went to n8 together. The next came only at 35 s.

**What a fix needs.** Lateness that a machine's own hot lane explains should lead to a split or a copy, not to a handover. A handover should count the load that the successor has just been given, so that hot shards part.

**Test.** `HotForksTest` is marked. Its limit and seed are unchanged, and its other assertions now come first, so they still count.
