# How one voter replaces another

## The problem

Voters changed one at a time, so a move had to add or remove first. [Either order had a fault](../bugs/replication/two-voters-in-a-move.md) that stopped the shard although a majority of its replicas ran.

| Order | Between the steps | Stopped by |
| --- | --- | --- |
| Remove a silent leaver first | Two voters | The loss of one of them, even if the leaver returns |
| Add first | Three of four | A lost joiner beside a silent leaver |
| Joint | A majority of the former three and of the new three | Neither |

## Choices

**The catalog ends the joint state, not the leader.** In the usual form a leader goes on to the new voters by itself. A joiner that is lost just then would stay a voter,
the controller would cancel the move, and removing the joiner would leave two voters again. Here the group stays joint until the catalog has advanced or cancelled the move.
Both already ended in the removal of one member, so `Mover` has no new step: removing the leaver completes the replacement, and removing the joiner takes it back.
Going back is as safe as going on, since a joint quorum holds a majority of either side, and a leader commits in its own term before any change.

The cost is that a repair counts the dead member for one more commit of the catalog, or for as long as the catalog is away. Meanwhile the shard needs both of its live former voters, as it did before the repair.

**An entry lists all four voters, and names the pair.** Two lists would have been the textbook. But nearly all code wants to know whom to send to, greet or wait for, and that stays right without a change.
Only counting needs the pair, and `Voters` does all counting. Of three voters and a joiner, any three are also a joint quorum, so a reader that misses the pair is only too strict.

**Majorities, not weights.** Weights of 2, 2, 1 and 1 give the same quorums for an odd group. For an even one they give more, and would have needed a proof of their own.

**Any other change first keeps both.** A revived catalog may have forgotten the move, list all four, and then remove or add a third member. The group then first makes the four plain voters.

**Joint voters do not quiesce.** A cohort's ceiling is the lowest of all voters', so it would be safe. But the state is brief, and this way `RestModelTest` still covers all that happens.

**`revive` looks at the member that is off the row.** It used to pass over a shard whose row had a majority left. With the leader and the joiner lost, the row has one and the voters have none.

## Evidence

`SearchTest` runs the real consensus, and `OldDiskModelTest` the real `Inquiry` over a model with its own rule for quorums. The numbers of the latter are members, founders, elections, proposals, changes and replacements.

| Search | States | In the suite |
| --- | --- | --- |
| One founder, 3 elections, a replacement and a change | 86,364 | Yes |
| Two founders, 2 elections and a replacement | 17,630 | Yes |
| The same and a change | 165,062 | |
| One founder, 2 elections, a replacement, a change and a crash | 476,983 | |
| 4 3 1 0 0 1 | 56,657 | Yes |
| 3 2 2 0 1 1 | 269,321 | Yes |
| 4 3 1 0 1 1 | 844,591 | |
| 3 2 2 1 1 1 | 2,477,096 | |
| 3 2 2 0 2 1 | 2,386,807 | |

I stopped the real consensus on four members, and 4 3 2 0 0 1, after some minutes on a crowded machine. So a second election among four members is covered only by scripts and by the simulation.

My first search of a replacement had 11 states. A member that is no founder gets its state only from a snapshot, so without a compaction it never takes part. The earlier searches of changes had the same gap.

| Planted bug | Found by |
| --- | --- |
| Only the new voters count | `SearchTest`; also a rule that `OldDiskModelTest` leaves out |
| Only the former voters count | `SearchTest`. The model misses it with one founder, and four members are too many |
| Either majority will do | `SearchTest` |
| Votes go by the new voters alone | `SearchTest` |
| `Inquiry` misses the pair | `OldDiskModelTest` |
| Commits go by the former voters alone | No search, within those bounds. `VotersTest` demands that those two do not commit |

With the former order, `ReplacementTest.aMoveOutlastsTheLossOfAnyOneDiskAtAnyMoment` fails on 12 of 16 seeds, and `MissedChangesTest.soItDoesThoughItsLeaverWasDown` on all 16.
