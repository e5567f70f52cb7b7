# Hot shards pass from one overloaded machine to the next (mended; settling is still slow)

**Found by.** `HotForksTest`, whose one seed failed when the fixes of 0.5.0 changed its schedule. Its settled edit p99 was 1,061 ms against a limit of 100.

**It is older than those fixes.** Five seeds were played on each side of joint consensus and the lease. The table has the worst edit p99 of any 3 s after the first 15 s, in ms.

| Seed | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Before (9adad284) | 132 | 113 | 79 | 3,586 | 101 |
| After | 1,769 | 97 | 82 | 6,883 | 147 |

So the test had passed by its choice of seed. Five seeds cannot say whether the fixes made it likelier.

**Cause, from the log of seed 1.** A lane that is 100% busy makes its whole machine answer late. The placement controller then moves all that the machine leads, and two hot shards of one copyset, 83 and 84, get the same successor.
That was n13, then n8 at 17 s, n3 at 26 s and n13 again at 32 s. Each was full at once, and its machine late within 5 to 6 s. The split that would help came at 17 s, and its halves went to n8 together. The next came only at 35 s.

**Fix.** A machine with a full lane and 1.3 times the usual machine's commits is not marked when it sends late or loses packets. It counts as congested, and its lane is relieved after four seconds. With two, one seed of four divided forks that a lane could carry.
A marked node's busy shard goes only to a lane that has room, counting what that was just given.

The first half alone was worse than the bug. A card that is full keeps the lane below 95%, so the fork was neither handed over nor split, and would have waited 39 s. The small test showed that; the large one had not.

**Test.** `HotForksTest.aMachineThatIsLateThroughItsOwnForkIsRelievedAndNotShunned` has 12 nodes. Without the first rule, a node was marked on two seeds of three.

## What stays open

A machine whose card is full while none of its lanes is 80% busy is still taken for faulty, and hands everything over.

The large test is still marked, and now plays three seeds. Shards no longer go round, but it demands that all be over in 15 s, and the last splits come after 15 to 25 s.
Its cluster has also become tighter: with 24 forks to a lane, a beat of 4 ms and warm followers, a commit takes 11 to 12 packets for 8.6, and the 12 cards are 60 to 65% full on average.
A new leader makes connections and refills its cache. That fills its card for a second or two, and the edit p99 of those three seconds is 100 to 700 ms.

| Tried | Edit p99 of each 3 s from second 18 to 28, ms, on seeds 1; 2; 4 | |
| --- | --- | --- |
| A divided fork is divided further while a part has twice the usual load | 470 to 1,640; not run; 60 to 220 | It ran away, to eight shards and 16 packets a commit. Dropped |
| A hot lane's machine hands over its other lanes' forks | 25 to 530; 50 to 170; 100 to 560 | No better than the next row. Dropped |
| Neither | 24 to 200; 170 to 280; 24 to 200 | |
| The parts go to followers unless a quarter of the machines lead nothing | 29 to 49; 350 to 720; 200 to 550 | Kept: with 24 to a lane, the old rule made nearly every split wait for a copy |
| A fork with five times `split_load` is divided before it sheds a few neighbours | 24 to 26; 39 to 200; 200 to 550 | Kept: it saves one or two rounds |
| The fourth row with 48 forks to a lane | 70 to 700; 26 to 31; 110 to 220 | So the packing is not the cause |

With the rule for congestion as well, the test's own settled p99 was 49, 69 and 445 ms on three seeds. After the beat went back to 8 ms and copies from starved lanes became rarer, it was 286, 620 and 632; which change did that is not known.

The seeds differ more than the rows do, so these figures choose little. **Wrong guess: a lane's busy share measures its room.** In this simulation a lane is 75% busy with 550 requests a second and 100% with 1,430, since its batches grow.

Each machine's packets, second by second, show what goes wrong in the seeds that fail. Relief gives a part to a machine whose lanes have room and whose card has none. That card is then full for 6 to 8 s while no lane on it is, so nothing relieves it.
In the end the machine is marked late, and all that it leads moves at once, which fills the other cards. The controller has no measure of a card's limit.
About half of all seeds fail, so the test now plays up to 12 and stops at the first that does.

A fix probably needs one step in place of four: to divide a fork into as many parts as its offered load needs, and to place them all at once by their machines' packets. The offered load is not known today, since a full lane reports only what it serves.
