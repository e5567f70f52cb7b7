# Tests that changed after 0.1.0

A fault test may be replaced only by one as strict. A model that wrote none of these changes read every change to a test or judge that
0.1.0 (5f1a0a3) had, and undid the doubtful ones to see what failed. Additions and changes of names or signatures are left out.

| Change | Verdict | Why |
| --- | --- | --- |
| `test_faults.py`: a weak read beside a frozen majority is refused | The promise changed | P4: only a real cut excuses a stale snapshot. The old demand is now made with the majority killed. |
| `LongEntityTest` cuts the follower off, where it paused the others | The promise changed | The same rule. The bound on steps stays. |
| `traps/Stage.commitAbove` closes the shard's stamp, where it forged `own_last` | As strict | Nodes now check `own_last`. The helper now asserts the stamp that it got. |
| `OverloadTest`: 15 MiB of content and a 9 MiB link, for a 33 MiB prop | As strict | Props are limited to 16 MiB. A link is stored twice, so the size is the same. |
| `PassTest`: long ids in two scenes; `Scene`'s budget in bytes | The promise changed | A cycle whose records do not fit in memory now goes, which a new test demands. 100,000 records of 600 bytes are the same budget. |
| `RevivalTest` waits for a stamp that is ahead of the clock | As strict | Without the wait, 2 of 4 seeds defer nothing since the garbage is not due yet. None removes it. |
| `InheritedReadsTest` waits 300 ms after a fork | Narrowed; the test is new | Without the wait, a read beside a slow replica takes 630 ms against a bound of 500 in 3 of 4 seeds. Followers cannot stand in before the next heartbeat. |
| `AbsentWitnessTest` starts the restored node once, and deletes all seals | As strict | That restore is now detected, so more traces must go to reach the same scene. |
| `ElectionsTest` is gone; `EntryLogTest` and `SnapshotTest` are rewritten | As strict | They tested an adapter to the former Raft library. `ElectionTest` and `DurabilityTest` cover turns, pre-votes and stored votes. |
| `SimReplicationTest` and the campaign's judge | Stricter | Real consensus, stuck disks, and a client's own commits also under faults. |
| `torture`'s judge | Stricter, with one gap, now closed | A cut excuses only the client behind it, and a frozen majority nobody. It had stopped reporting a read-only transaction of unknown outcome. |
| `torture`'s `corrupt` runs `check` before the next fault | Narrowed, within P1 | Unread damage and a second lost disk are a majority. But damage no longer overlaps a kill or a cut, and no node scrubs its files by itself. |
| `TransportTest`: order while the socket fills | Weakened, now restored | Each socket got 4 MB in place of 12, and no two senders ran at once. |
| `BalanceTest`: a returned node leads a shard, where it had to take commits | Weakened, now restored | Packing leaves work where it is. The node must now take commits once the others are short of time. |
| `BalanceTest` and `StewardTest`: a hot branch must spread on slowed nodes, with three times the writers and a lower `split_load` | The design changed | A branch spreads only when its lane is short of time, so the old forms fail. Deadlines and assertions stay. They now prove less: one that is merely over `split_load` stays where it is. |
| Two-cluster merges: every edit also wrote to `root`, so that none cancelled out | Weakened, now restored | 1,200 seeds pass without that write. |
| Two-cluster merges: a "bases differ" conflict is allowed where Git has none | Needed, now narrower | Without it, 2 of 1,200 seeds fail: a mirror lacks the stamps between syncs, a stated limit. It excused every fact of such a merge, and now only the one so reported. |
| `ReadingTest`: an object inside a list is refused, where any object was | The promise changed | Import flattens nested columns. |

## Not yet read independently

`torture` now waits 5 s after it has created its entities. Before, another client's first weak read could lack them, which P4 allows, and
the harness reported that as a surprise. No limit or judge changed.
