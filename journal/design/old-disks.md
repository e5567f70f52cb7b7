# Finding out an old disk

> Partly replaced. Elections no longer rest on these counters, and the last section is out of date: see [vouching.md](vouching.md).

The traces in file times that this entry arrives at have since been [replaced by a tally in memory](boots.md).

## The problem

A member that is restored from an old copy, or starts empty under its old name, has forgotten votes and
entries that others rely on. Together with one lagging member it can elect a leader that lacks
committed writes.

## Options

- **One counter for the node, raised by every sync**, frozen until the peers vouch. The starting design.
  It needs an answer for all groups at once: if one group goes ahead, the counter climbs past what
  another group's witness remembers, and a second restart passes the check. It also needs an epoch, since a
  wiped node's counter starts again.
- **One counter for each member.** Chosen. A member that is not vouched for writes nothing that counts,
  so nothing needs freezing. Groups come back one by one, each as soon as it has a majority. A new
  incarnation is a new counter.

Every message carries what the sender has heard from the recipient, so vouching needs no protocol beyond
a greeting, and a member with no state, which knows nobody to ask, is checked too.

Followers hear only from their leader, which would leave one witness for each of them. So all members
also exchange their counters once a second. That keeps the followers' connection warm for an election.

## When the witnesses are down

At first this case was only documented, as a loss of the forgotten writes. It was worse. The old disk's
counter climbed past what the witness remembered, so the witness came back unwarned, with applied entries
that the group had replaced. Raft compares only indexes and terms, and cannot mend that.

| Option | Outcome |
| --- | --- |
| Always wait for every possible witness | Closes the gap, but a cluster could not restart with a minority missing. |
| Wait for them only if the folder is a copy | Built. A file's time of birth survives a power cut and no copy. Its change time would also catch a restore over the old files, but `chown -R` at each mount, as container platforms do, would then block restarts. |
| Compare committed terms when the witness returns | Misses two elections that reached the same term. |
| A counter that leaps to the time at each start | Built. A forgotten value then lies in a gap, however many writes follow. The witness takes a leap only once the member has checked the old value, or the first message would erase the evidence. |

Once the group has gone on, setting the old disk aside mends nothing: the third member has the new
history too. So the witness is the one to go. It halts and is not refilled, since it holds the only copy of
acknowledged commits, and since several witnesses that all started afresh could cost another shard its majority.

## A folder restored over itself

`cp -a` and `rsync --delete` over the live folder kept the seal's inode, and so its time of birth. With the
witness cut off, an acknowledged commit was lost. Rejecting the change time had been a wrong call: members
that wait still answer each other, so a false alarm on all nodes holds up nothing while all are up.

| Option | Outcome |
| --- | --- |
| The seal's change time alone | `rsync` leaves an unchanged seal alone, and so does a restore of some files. |
| A time in each batch, compared with the segment's change time | A power cut can keep the inode's times and lose the batch, and the process's clock need not be the file system's. |
| A segment's change time against its modification time | A segment is renamed into place, and `fdatasync` does not save its times, so a power cut looks the same. |
| Rename the seal after each sync | Exact, but puts the file system's journal on the commit path. |
| A seal replaced each second, and an unsynced file with the last synced batch | Built. A restore either brings that file back, which shows in its times, or leaves the log short of it. Each file is checked by itself, so any state that a power cut leaves is valid. It costs one 8-byte write for each sync. |

The node looks before it creates anything in its folder, since that would hide that the folder was moved.

## What it does not catch

A copy that is less than a second older than the node's last moment, of which the log and `synced` but not
the seal are written back in place without their times. Nor a move of a folder above the node's, if another
program has since created a file directly in it.

A volume rolled back in place still loses writes if all its witnesses are out of reach. And a witness stores what it hears with its own next
append, so after a crash of its own it may be one write behind.

The verdict sets a whole node's data aside, so a false one is dangerous: after a power cut it could hit
a majority. Only hard evidence counts. In particular a crash between destroying a member's log and
erasing its state is no evidence, which is why the log remembers destroyed members for good.
