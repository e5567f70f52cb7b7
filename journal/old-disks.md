# Finding out an old disk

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

## What it does not catch

A volume rolled back in place still loses writes if all its witnesses are out of reach. And a witness stores what it hears with its own next
append, so after a crash of its own it may be one write behind.

The verdict sets a whole node's data aside, so a false one is dangerous: after a power cut it could hit
a majority. Only hard evidence counts. In particular a crash between destroying a member's log and
erasing its state is no evidence, which is why the log remembers destroyed members for good.
