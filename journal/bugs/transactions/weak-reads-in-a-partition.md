# Weak reads were refused in some partitions

**Found by.** A model, reading the limits that the documents stated.

**How it showed.** Four cases were listed. None needed a change of the system, for these reasons.

| Case | What happens | Why |
| --- | --- | --- |
| A node that restarts while cut off | It serves stale snapshots, and their age says so. The documents said that it answers nothing, and were corrected. | |
| The first 3 s after a cut | A read that no fresh replica can serve waits, and is refused if its timeout is shorter. | Until a dial has timed out, a cut looks like a slow peer. To go stale sooner would give a connected client old data, which P4 forbids. |
| Beside a frozen majority | Refused. | It looks like overload for as long as it lasts, so the same holds. |
| A transaction that the cut interrupts | It goes on at an older stamp if that gives the same answers and the program has not asked for its stamp. Otherwise it is refused, and `run` begins again. | Any other answer would mix two snapshots. |

**Tests.** `PartitionReadsTest`, `FreshnessTest`, `AvailabilityTest`.
