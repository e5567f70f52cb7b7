# 0.7.0 beside 0.4.1 on one machine

[Performance](../../docs/reference/performance.md) has the commands and the summary. Here is every run, in the order in which they ran. 0.4.1 is commit adb76b52.
No check failed; `ok=null` marks a run that was stopped before its checks ended. Triples are milliseconds for weak edits, weak reads and strong transactions.

## The night and the faults

0.7.0 is commit a90e72cc, so it lacks the later changes, such as 8d2872c4, which lets small nodes' compilers speculate again. In each turn the night had cores 0 to 23 and the faults 24 to 31, at the same time and on one disk.

- **The night costs more than in 0.4.1:** 534 and 590 µs on a quiet host, against 435 to 464. The aim was half. Strong transactions' median rose from 13 ms to 17, and the bytes written by about a quarter. The cause was not traced.
- The neighbour was not the same for both: 0.7.0's had three more periods, and started its nodes twice. But 0.4.1 cost about the same with a neighbour (464, 435) as without (444).
- The generator's cost fell by 40 to 45%. Each build ran its own generator and client for the night. For the faults, both ran 0.7.0's, so 0.4.1 had the newer client's failover.
- In the last run the virtual cores waited 262 s for real ones, against 5 to 19 in the others. Its period without a fault already misses the limits.
- The second peak after a restart, about 4 s after the node was started, reached 1.4 s in one run of 0.4.1 and 1.3 s in that last run. It was not traced either.

| Key | Meaning |
| --- | --- |
| `waited` | How long the machine's virtual cores waited for the host's, in all |
| `c`, `us`, `cl` | Commits a second, and the nodes' and the generator's µs for each |
| `pk`, `disk`, `rss` | Packets and bytes written for a commit, and the largest node's MB |
| `e`, `err` | Refusals and unknown outcomes |
| `set`, `gap`, `ov` | `settled_p99_ms`, `longest_commit_gap_ms`, `seconds_over_limit` |
| `m` | The probe's longest pause and slowest sync, in ms |
| `E`, `S` | The p99 of edits and of strong transactions in each second. `E` is what the plot shows |

```text
0.4.1, seed 21146, waited 19 s
night c=6148 us=464 cl=207 p50=9.2/5.8/13.6 p99=19.5/14/27 max=48/41/49 pk=3.5 disk=2606 rss=1679 err=0
none e0 p99 31/19.7/33 set 40/22/46 max 82/47/81 gap 82 ov 1/0/2 m 29,5
freeze e0 p99 1835/889/1966 set 537/518/408 max 2736/1384/2818 gap 1370 ov 5/5/8 m 5,4
restart e0 p99 651/508/1171 set 1081/635/1327 max 1663/1343/1729 gap 548 ov 3/3/5 m 13,11
kill e0 p99 537/200/614 set 30/16.6/36 max 705/487/762 gap 445 ov 1/1/2 m 15,2
E 20 26 20 25 18 17 22 22 55 24 1360 2540 1556 795 62 36 45 30 22 44 38 33 33 389 28 25 27 20 25 651 1434 39 35 29 26 35 36 623 36 39 19 35 29 24 23 33 32 24
S 27 34 33 24 27 21 54 28 81 27 2654 2818 1647 782 99 46 72 41 27 72 61 35 44 358 38 38 36 27 29 1720 1729 208 41 40 44 51 64 762 46 35 24 39 29 33 35 42 38 36

0.7.0, seed 1691, waited 6 s
night c=6163 us=534 cl=108 p50=8.3/6.8/16.8 p99=18.6/16/32 max=41/31/45 pk=3.2 disk=3332 rss=1598 err=0
none e0 p99 26/18.9/32 set 29/19.8/31 max 55/48/58 gap 58 ov 0/0/2 m 8,9
freeze e0 p99 43/26/84 set 29/21/44 max 238/120/219 gap 195 ov 1/1/5 m 8,3
restart e0 p99 38/25/46 set 32/22/40 max 179/117/187 gap 90 ov 1/1/2 m 11,4
limp e0 p99 46/28/65 set 37/24/54 max 132/116/124 gap 117 ov 4/1/8 m 11,4
slow-disk e0 p99 26/18/42 set 25/17.7/43 max 75/55/101 gap 74 ov 1/0/3 m 8,11
packet-loss e0 p99 28/20/41 set 26/18.3/35 max 148/250/129 gap 93 ov 1/1/3 m 12,6
kill e0 p99 21/17.2/33 set 17.9/15.3/29 max 119/90/124 gap 101 ov 1/1/1 m 16,2
E 30 23 20 39 22 29 22 39 19 23 24 206 20 37 27 37 36 19 27 23 30 24 20 165 25 21 24 47 33 39 20 34 19 35 25 27 44 69 60 84 59 41 25 21 24 27 22 35 27 28 25 48 24 24 21 58 27 19 23 19 19 19 19 19 18 41 72 22 26 45 27 20 17 27 21 18 16 17 25 101 18 20 17 17 17 17 19 18 18 24
S 53 26 32 58 28 50 26 42 28 30 219 176 45 52 37 61 57 30 43 36 44 29 28 187 36 33 36 55 36 32 36 48 32 43 33 46 71 124 71 101 87 51 38 31 54 34 38 66 48 39 39 51 42 43 35 101 61 38 42 32 31 40 33 32 28 82 129 36 34 61 29 37 31 32 28 26 28 27 34 124 31 32 39 32 24 27 33 30 27 37

0.4.1, seed 32582, waited 5 s; the nine nodes did not start, because a port was taken
night c=6162 us=444 cl=203 p50=8.8/5.7/12.8 p99=17.3/13.1/24 max=47/29/47 pk=3.5 disk=2774 rss=1751 err=0

0.7.0, seed 33498, waited 6 s
night c=6150 us=590 cl=115 p50=8.6/6.8/17.2 p99=20/16.9/34 max=253/109/220 pk=3.3 disk=3758 rss=1672 err=0
none e0 p99 24/18.3/37 set 23/18.6/33 max 54/48/63 gap 54 ov 0/0/1 m 11,20
freeze e0 p99 30/21/47 set 25/18.9/41 max 169/118/95 gap 146 ov 1/0/2 m 6,4
restart e0 p99 44/27/84 set 36/24/53 max 299/167/238 gap 149 ov 3/1/8 m 17,3
limp e0 p99 47/31/63 set 36/27/55 max 148/92/145 gap 103 ov 3/2/5 m 10,15
slow-disk e0 p99 26/18.3/34 set 26/18.8/33 max 140/63/45 gap 72 ov 1/0/0 m 8,4
packet-loss e0 p99 23/18.4/37 set 19.5/16.5/32 max 224/375/236 gap 178 ov 2/1/2 m 10,12
kill e0 p99 20/16.8/35 set 17.7/15.2/34 max 135/142/136 gap 134 ov 1/1/1 m 7,2
E 25 31 22 35 23 21 19 26 22 21 19 129 33 19 22 28 25 30 34 22 22 21 19 206 24 22 28 117 51 25 33 34 24 39 20 30 31 99 79 47 35 29 31 25 26 31 29 32 103 46 20 25 29 28 26 58 19 21 23 25 18 19 27 19 19 70 167 20 19 18 21 20 20 20 19 17 19 18 19 121 17 18 18 16 17 17 20 18 18 21
S 33 47 33 63 34 32 33 33 31 30 38 95 54 35 37 43 41 49 47 36 40 30 32 238 35 31 56 161 61 37 55 56 33 53 28 53 34 145 136 73 50 40 43 38 44 57 48 34 118 49 28 41 35 37 34 37 26 34 32 33 29 27 45 34 29 236 187 27 33 28 32 29 37 29 37 28 32 30 30 136 28 35 30 31 36 30 39 29 35 32

0.4.1, seed 28317, waited 12 s
night c=6152 us=435 cl=199 p50=8.8/5.7/12.9 p99=18.2/13.4/25 max=48/40/51 pk=3.6 disk=2910 rss=2134 err=0
none e0 p99 23/15.9/35 set 21/14.5/30 max 35/26/39 gap 38 ov 0/0/0 m 5,13
freeze e0 p99 1483/220/1319 set 31/18.7/43 max 1892/836/1753 gap 1243 ov 3/3/5 m 4,5
restart e0 p99 154/47/146 set 24/16.9/34 max 315/198/299 gap 246 ov 2/2/3 m 49,4
kill e0 p99 220/41/297 set 25/15.5/34 max 451/117/434 gap 218 ov 3/1/3 m 15,3
E 21 18 19 19 18 22 22 23 19 29 27 1753 762 63 21 34 26 27 24 20 20 21 62 301 18 16 20 25 37 35 25 24 22 20 18 29 23 428 55 21 56 19 30 23 26 23 17 29
S 31 27 23 36 28 30 32 36 24 39 1204 1753 840 63 37 53 36 28 39 27 32 34 78 299 21 20 24 30 44 57 29 28 30 39 29 40 34 434 71 29 52 31 41 32 37 31 25 34

0.7.0, seed 15075, waited 262 s
night c=6161 us=625 cl=123 p50=10.7/7.9/19.6 p99=52/31/79 max=194/123/198 pk=3.3 disk=3206 rss=1600 err=0
none e0 p99 69/38/131 set 90/45/147 max 229/109/210 gap 201 ov 3/1/8 m 15,14
freeze e0 p99 87/55/171 set 66/42/102 max 342/205/283 gap 235 ov 7/3/9 m 14,20
restart e0 p99 145/86/208 set 164/99/222 max 1630/1524/1729 gap 398 ov 9/8/12 m 15,18
limp e0 p99 200/114/309 set 190/108/305 max 416/266/424 gap 221 ov 11/7/13 m 36,17
slow-disk e0 p99 29/19.3/42 set 28/18.8/42 max 60/43/62 gap 58 ov 0/0/2 m 8,4
packet-loss e0 p99 78/24/114 set 29/22/42 max 440/195/268 gap 132 ov 2/0/4 m 12,6
kill e0 p99 20/16.8/33 set 18.8/16.2/35 max 94/77/118 gap 94 ov 1/1/1 m 9,13
E 27 36 44 30 53 170 34 68 37 40 59 315 46 52 63 113 81 29 33 25 30 53 39 124 34 110 262 83 37 130 1319 70 30 40 118 148 101 387 143 180 74 377 203 54 55 66 59 39 28 36 37 30 39 30 29 26 33 42 26 23 30 20 26 19 20 50 389 66 21 26 27 36 26 23 23 20 19 19 17 73 19 17 18 16 20 16 16 19 25 17
S 36 56 61 45 75 210 64 117 59 55 72 283 60 70 90 140 118 54 50 48 38 62 56 125 61 148 303 129 54 208 1729 48 46 67 138 198 150 424 182 245 101 369 257 80 84 112 86 64 50 72 48 47 47 43 27 48 52 62 33 44 39 26 37 26 32 94 268 45 38 36 37 50 51 30 36 37 40 32 33 118 30 27 35 37 37 26 27 33 42 29
```

## Three nodes, scenarios that wait, Python and import

0.7.0 is commit 8c05a186. Each turn had three steps:

1. 128 waiting clients on a cluster that `up` made, and then 16 on the same one after a warm-up of 4 s. Python ran beside their first half minute or so. For 0.7.0 only, so did `paced-night.json`, for 82 to 95 s.
2. The highest rate and the sync, with an import beside the first 45 s. The import was stopped then, so its merge and its comparison of digests never ran.
3. After 0.4.1 only, PostgreSQL 18.6 alone: 50,000 entities, 5 s of warm-up, 10 s measured, and its rows checked.

- **The highest rate is about a fifth lower than in 0.4.1,** at about the same cost for a commit, and the sync about a sixth slower. Each sync took 10.5 to 11.6 s whatever its size, and 0.7.0 had fewer records to send. Neither was traced.
- The run with 128 clients took 97 s or more from start to end, against 60 in 0.4.1. It had the extra neighbour, and the cause is not known. The time limits, of 100 s for it and 200 for the highest rate, were too tight and cost two figures and three verdicts.
- The ratios in the manual are between medians. `t` is the second of the turn at which the run ended. `pg` lines have the p50 and p99 of edits, and then of strong transactions. Python's lines are µs a call and calls a second.

```text
0.4.1, seed 9974, waited 74 s
c128 c=48655 us=170 cl=59 p50=1.8/0.4/2.8 p99=7.3/1.7/9 ok=true t=60
c16 c=11134 us=384 cl=171 p50=1.1/0.2/1.7 p99=3.1/0.8/4.3 ok=true t=82
top c=84499 us=92 cl=16 p50=12.5/4.5/18.2 p99=32/17.5/47 ok=null t=287; sync 2232549 records in 11.1 s
python pipelined 81, 7659; waiting 474, 672; paced 705, 135
import into main 19352 ms
pg 16 c=9010 us=583 1.51,2.16 1.67,2.39; pg 128 c=10590 us=651 10.01,30.22 10.53,31.76

0.7.0, seed 32488, waited 457 s
c128 stopped while it measured, t=106
c16 c=7831 us=528 cl=242 p50=1.5/0.3/2.4 p99=5/1.8/7.5 ok=true t=134
top c=75432 us=82 cl=18 p50=11/5.1/19.7 p99=32/17.7/50 ok=null t=339; stopped before the sync
paced c=3078 us=1178 cl=315 p50=8.2/2.3/13.5 p99=29/16/47 ok=true; all on pace, at most 1356 ms behind
python pipelined 87, 4258; waiting 937, 117; paced 1059, 95
import into main 14237 ms, into a fork 13692 ms

0.4.1, seed 21059, waited 2 s
c128 c=49359 us=167 cl=60 p50=1.8/0.4/2.7 p99=7.6/2.1/9 ok=true t=59
c16 c=10828 us=408 cl=173 p50=1.1/0.2/1.8 p99=3.4/0.9/4.5 ok=true t=81
top c=80767 us=90 cl=17 p50=12.5/4.5/17.9 p99=34/16.3/47 ok=true t=247; sync 2103323 records in 11.6 s
python pipelined 74, 8880; waiting 411, 775; paced 895, 135
import into main 19563 ms
pg 16 c=8872 us=595 1.54,2.16 1.72,2.37; pg 128 c=19984 us=473 5.35,18.38 5.68,18.19

0.7.0, seed 18874, waited 12 s
c128 c=46547 us=169 cl=64 p50=1.9/0.5/2.9 p99=7.5/2.2/9.3 ok=null t=104
c16 c=9807 us=481 cl=193 p50=1.2/0.2/1.9 p99=4.5/1.2/6.1 ok=true t=128
top c=65924 us=94 cl=21 p50=11.5/5.5/20 p99=32/18.3/49 ok=true t=296; sync 1712250 records in 10.9 s
paced c=3082 us=855 cl=283 p50=5.2/2.4/9.7 p99=16.4/10.5/27 ok=true; all on pace, at most 187 ms behind
python pipelined 54, 9337; waiting 338, 810; paced 768, 135
import into main 17170 ms

0.4.1, seed 29259, waited 3 s
c128 c=42433 us=198 cl=68 p50=2.1/0.4/3.2 p99=8.5/2/10.4 ok=true t=60
c16 c=9790 us=443 cl=198 p50=1.3/0.2/2 p99=3.4/0.9/4.4 ok=true t=83
top c=75459 us=91 cl=17 p50=12.1/4.4/17.3 p99=31/16/45 ok=true t=215; sync 1936490 records in 11.4 s
python pipelined 81, 7560; waiting 423, 749; paced 1011, 135
import into main 18859 ms
pg 16 c=8883 us=595 1.54,2.12 1.7,2.3; pg 128 c=19715 us=480 5.4,18.38 5.57,18.93

0.7.0, seed 22266, waited 37 s
c128 c=45018 us=168 cl=66 p50=1.9/0.5/3 p99=7.8/2.3/9.7 ok=true t=97
c16 c=10018 us=454 cl=181 p50=1.2/0.2/1.8 p99=4.5/1.2/5.8 ok=true t=120
top c=57719 us=95 cl=21 p50=10.8/5.6/19.7 p99=30/17.9/44 ok=true t=316; sync 1548942 records in 10.5 s
paced c=3073 us=883 cl=274 p50=5.1/2.4/9.5 p99=16.1/10/25 ok=true; all on pace, at most 153 ms behind
python pipelined 61, 9128; waiting 300, 913; paced 701, 135
import into main 16669 ms, into a fork 14355 ms
```
