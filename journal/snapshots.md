# Snapshots: spool first, load afterwards

## The problem

A shard of several gigabytes must reach a new or lagging member while writes go on. All of a node's
replicas share one store, so there is no folder to swap.

## Options

- **Stream straight into the store, and wipe what is half there at restart.** The first plan. It leaves a
  state that the library has no word for: a voter with a log but nothing to apply it to. If the sender
  dies, the next leader may see no need for a snapshot, and the library answers "already have it" to
  one that is no newer than its mark. Every way round that meant forging replies. Dropped unbuilt.
- **Spool to a file, then load.** Chosen. Until the file is whole nothing has changed, and afterwards
  the load can be repeated without the sender. It costs a second write and the space for it.

Taking a snapshot copies nothing. It marks a place in the log once the store is flushed. What is sent is
the live state, which is newer than the mark, so the receiver skips the entries in between. A mark never
falls inside a fragmented proposal, or the log after it could not be replayed.

A split adds a trap. A lagging parent still covers its child's keys, so the parent's snapshot would clear
a child that had been installed first. A snapshot is refused while another replica holds its keys.

## Measured

One run, three processes with two cores and a 512 MB heap each, on a busy machine. A shard of 2.3 GB
took 31 s to spool and 17 s to load, under about 850 writes of 4 KB a second, with no election. Commit
p99 was 10 to 18 ms meanwhile. It rose to 138 ms for the three seconds in which the receiver began to
catch up on the log; the cause of that was not looked for.
