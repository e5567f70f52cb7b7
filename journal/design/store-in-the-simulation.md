# The real store in the simulation

## The problem

The simulation ran the real Raft and its log, but a sorted tree in place of the store. The store's own tests crashed it by closing it, which loses what is in memory and
nothing that was written. So a missing `fsync`, or a table deleted too early, would have passed them.

## Options

| Option | Verdict |
| --- | --- |
| All of `RocksStore`, on RocksDB's in-memory environment | Not built. RocksDB runs native threads, so a seed would not repeat, and its Java API cannot fail a chosen write |
| A `java.nio` file system that loses power | Not built. It needs no change to the store's file calls, but far more code than six methods, and leaves the threads |
| The hand-written part behind two small interfaces | Chosen |

`TieredStore` has the write buffer, the tables and the compactions. It reaches files through `TableFolder`, and RocksDB through `Database`. Its two threads each became a loop
around one step. Without them the caller takes those steps, also where it would have waited for one. The log's `SimFolder` already tore sectors and undid changes of names, so it holds the tables too.

The old stand-in stays, in two roles. It plays RocksDB, and it is the model: each read is answered by the real store and compared with it. Each batch carries its number,
so after a crash the model knows which of its states the store must equal.

## Does it find anything?

It found no bug in the store. `RealStoreTest`, which cuts the power before each change of the disk in turn, fails on each of five planted ones:

- The folder is not synced after a table is made.
- A finished table is not synced.
- Replaced tables are deleted before the list without them is flushed.
- A range that is erased during a compaction comes back with its result.
- A tombstone is dropped although an older tier has its key.

Seeds 7000 to 7029 of the whole campaign pass on the real store as well.

## Why it is off in most tests

Thirty seeds of the campaign took 249 s of processor time on it against 209 s, in one pair of runs side by side on a busy machine. Tests with much data would pay more for its tiny buffers.
So the full run has every fourth seed of the main campaign and twelve more seeds of crashes, power cuts, splits and moves on it, and `-Dsim.realStore=true` turns it on for any test.

## What it still leaves out

RocksDB itself, the mapping of files, reads that must not wait for the disk, and true races between threads. The writer overtakes a compaction at just one point, where that begins a table.
