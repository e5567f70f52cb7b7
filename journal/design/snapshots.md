# Snapshots: spool first, load afterwards

> Only a group's meta rows are still spooled: see [content-packs](content-packs.md). "The library" in the first sections is SOFAJRaft, which [a consensus of our own](consensus.md) has replaced.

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

## Loads that outlast the sender's patience

The receiver asks for nothing while it loads. After 60 s the sender forgot it, the next checkpoint dropped the entries that it needed, and it began again: with a load
of 100 s, five of five seeds were still behind after 15 simulated minutes.

| Option | Verdict |
| --- | --- |
| A longer timeout | It moves the cliff, and holds the log as long for a receiver that is dead. |
| Spare the entries while the leader has the member in `NEEDS_SNAPSHOT` | That ends with the load, when the member has the longest way still to go. Not built. |
| **Spare them while a member that has fetched a snapshot lags and answers heartbeats** | Chosen. It needs no message. The leader's view of lagging blinks off at the acknowledgement, so the member must keep up for 60 s before it is forgotten. |

The allowance also counted rounds, which may be short, since time and the number of records end them too. It now counts segments.
Loads of 100 and 400 s take one snapshot. A node that writes over 6 GB of log during one transfer still begins again; an unlimited allowance would let one stuck disk fill another.

If the acknowledgement was lost, the leader offered again, and the whole shard was spooled again. The first chunk now says where the sender's log begins,
and a member that has committed so far only acknowledges. Acknowledging every offer was considered, but a member that does need the snapshot would then set off an endless exchange of offers and acknowledgements.
