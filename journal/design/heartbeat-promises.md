# A quiet node, second round: promises by heartbeat, and huge pages

## The problem

In the [second full run](../measurements/whole-test-full.md) a node that only holds `main` took 46 ms a second in the calmest minute. The aim was 20. It leads four shards, which together have 4 edits and 4 lone reads a second; strong transactions are a fortieth of that.
These are means of 113 such nodes, and of 124 during the sweep.

| ms a second; turns on a core | Lanes | Log syncs | Compilers | Scrapes of metrics | Scrubber | All |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds 260 to 340 | 27; 129 | 4.8; 79 | 4.7 | 1.9 | 1.7 | 46 |
| Seconds 50 to 120, in the sweep | 53; 298 | 9.4; 155 | 13 | 4.3 | 1.7 | 88 |

[The first round](quiet-nodes.md) had found the events within 1.5 times their floor. A throwaway build now named the cause of each wake-up and entry, on nine nodes with that load and five forks a second.
That round's load had come from the benchmark, which reads back up to 40 edits a second, and so nearly all of these.

| A second, on the shards' lane | Counted | Floor | Now |
| --- | --- | --- | --- |
| Entries with a commit or a prepare | 5.8 | The same | The same |
| With only a decision | 2.1 | 0 | As many, but three in four share another's sync |
| Idle entries | 3.4 | 0 | 1.2, before the last two fixes below |
| Entries for a read beyond the ceiling | 2.0 | 0 | 0.7 |
| Wake-ups by calls: commits; reads; decisions | 5.4; 3.9; 2.4 | The same | The same |
| By entries; the ends of syncs; acknowledgements | 14; 14; 16 | 6; 0; 6 | 12; 11; 13 |
| By forks' rounds: the call; the wait for its stamp | 4; 4.4 | 4; 0 | The same |
| By the heartbeat; peers' heartbeats; the tick between | 4; up to 8; 3.8 | 4; 8; 0 | The same |

The control lane adds 15 wake-ups without forks: the clock 1.5, the survey 1, and timers. The JVM's and the store's own threads wake 14 times, for 1.5 ms.

## What was changed

1. **Huge pages.** `up` gave them to heaps from 1,024 MiB, and the whole test's nodes had 964. So both full runs went without, while every experiment on one machine had them. The bound is now 512 MiB. They take 15 MB more.
2. **Promises by heartbeat.** Quiesced shards already moved their stamps on without entries, but a shard with a commit a second never quiesces. Now the heartbeat of any shard with few entries closes a stamp and asks for a promise, and each follower answers with one 225 ms ahead.
   The rules are those of [fork rounds](fork-rounds.md): all voters must promise, votes carry the promise, entries have `may_rest`, and a change of voters or an entry without that flag logs the ceiling. A busy shard does not ask, since its successor would wait 225 ms and not 45.
3. **A quiet shard's decision rides with any entry of its lane**, for at most 200 ms.
4. **The third replica gets entries twice a second**, and not four times.
5. **The scrubber rests** a second for every 2 MiB. It read a store of 500 MB every 90 s. By arithmetic that saves 1.3 ms a second.

Five clusters of six nodes ran side by side, with the same load and no forks, half warm, on a busy machine. Their monotonic clocks were shifted against each other, as on separate machines. Cells have three periods of 40 s in one run.

| Each row adds to the one before | The shards' lane, ms a second | Log syncs | Lone read: median; p99, ms | Strong: median; p99 of about 75 |
| --- | --- | --- | --- | --- |
| As in the full run | 32.4; 28.6; 27.9 | 8.3; 8.2; 7.6 | 2.8; 23 | 17.6; 52 |
| Huge pages | 28.2; 25.4; 23.3 | 7.9; 8.0; 7.0 | 2.4; 18 | 18.2; 61 |
| Promises | 25.9; 23.0; 22.4 | 6.6; 6.3; 6.4 | 1.4; 12 | 14.4; 42 |
| Riding decisions | 25.3; 23.2; 22.5 | 6.1; 6.3; 6.0 | 1.4; 12 | 14.5; 40 |
| The third replica | 25.0; 24.3; 22.3 | 5.7; 6.2; 5.9 | 1.4; 11 | 14.6; 37 |

So the two together fell by 21%, and the whole node by 8 to 19%. **The aim is missed:** 46 ms should become about 36. Changes 3 and 4 each save about 4% of the sync thread's writes, and their time is lost in the noise; I had expected 2 ms from each.
Without shifted clocks they showed nothing at all, since all nodes' heartbeats then share their syncs anyway.

The next tenth cannot show the gain, since a quarter of its nodes marked every 20 s.

## What failed on the way

- The simulation wraps each state machine, and the wrapper did not pass the new call on. 65 test classes passed without running the new code. A test that counts entries showed it.
- A follower first answered only at its own heartbeat. Behind a backlog that is seconds late, and overloaded leaders stepped down. A second request is now answered at once.
- Where two lanes beat together, a request often just missed its answer, and the shard fell back to idle entries. A request now holds for two heartbeats.
- The tests of a successor read through a gateway, which waits until a stamp has come, so two planted bugs passed them. They now call the leader. One case catches both, and the random case catches a closing that is sent ahead of its entry. The cases with a power cut and with a later entry catch neither.

## The compilers

Twelve nodes on ten cores warmed up by `branch prepare`, and then had the quiet load with forks and passes. Cells are ranges of two or three nodes, in the first minute and in the next 100 s. The first row's nodes also held the catalog, so their lanes are left out.

| | C2, ms a second | µs a wake-up of the shards' lane | C2's core-seconds in the warm-up |
| --- | --- | --- | --- |
| As it is | 4.8 to 6.6; 3.9 to 4.8 | | 14 to 15 |
| No traps for unseen paths | 5.2 to 6.2; 4.3 to 4.7 | 307 to 330; 278 to 296 | 15 |
| C2's thresholds three times as high | 1.9 to 2.9; 2.8 to 3.3 | 324 to 341; 293 to 314 | 11 to 12 |
| Both | 5.5 to 7.2; 4.0 to 4.2 | 329 to 332; 289 to 312 | 12 to 13 |

I had blamed code that the night throws away. One node's log had 215 compilations by C2 in those 160 s, and only 13 traps. The rest is upkeep that runs 10 to 30 times a second and reaches its threshold: reports, catalog changes, ticks, the scrubber.
Late C2 saves 2 ms and gives 1 back on the lane, and would slow a cold start, so it was not taken. On whole clusters it loses: two of ten nodes ran 100 prepared forks side by side for 130 s, at 1,262 µs a commit as it is and 1,347 with late C2. The serial collector's smaller barriers gave nothing either: 239 to 257 µs against 245 to 262.

## Remark pauses

In a later tenth, 80 of the night's 100 remark pauses took over 40 ms, which is long enough to start a takeover. Their mean was 68 ms. Nearly all of such a pause is the search for dead classes and compiled code, and a node makes no classes as it runs.
With `-XX:-ClassUnloadingWithConcurrentMark`, three forced cycles on each of two half-warm nodes paused for 1.3 to 5.2 ms, against 9 to 26 on a third without it. Outdated code then stays until a full collection: 30 MB against 18 in that run.
So the code cache reserves 512 MB of address space, and metaspace starts no cycle below 256 MB. Its growth over weeks was not measured. Five of those hundred nodes also had young pauses of 33 ms on average, which I did not trace.

## A mark

By the profiles of 40 nodes, a mark of 129 million links takes about 400 core-seconds in the collector's own code, and the cluster used about 1,000 more than usual meanwhile, with compiling and sockets. Workers have 55% of the first figure, nearly all in random reads of their tables, which huge pages should help.
Shards that read everything again after a change of leader have 20%. With a retention of 60 s that is 8 to 20 cores, and nothing was changed. Only a mark that keeps its spanning tree, and traces again just where a link of that tree went, would cost far less.

## What stands in the way

A wake-up of a warm lane still costs 250 to 300 µs, and about 50 a second are at the floor of this design. Each idea below is worth 1 to 6% of such a node.

| Idea | Why not |
| --- | --- |
| A follower syncs on its lane | A slow disk would stop its heartbeats and reads |
| A fork's round promises without waiting | Commits would be stamped up to 22 ms ahead of other shards' later ones |
| No tick between heartbeats | It moves every election by up to 125 ms |
| The node's ceiling rides with other syncs | One sync in 16 |
| The third replica acknowledges when it next syncs anyway | Its leader would take it for lagging |
