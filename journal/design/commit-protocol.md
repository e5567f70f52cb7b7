# The commit protocol: what was left out of the starting design

> Partly replaced. Shards now evaluate [adds and conditions](conditions.md) themselves, and a strong read is proved by [heartbeats](consensus.md), not by a log entry. Idle shards close their stamps [outside the log](rest.md).

Each change below removes a mechanism. They were decided by argument before any code ran; the
simulation and the fault harness are the evidence that they are safe.

**No table of outcomes.** Remembering each commit's id so that a repeat is ignored costs a write on
three replicas for each commit, which is half as much again as an average commit writes. Instead nobody
ever repeats a commit. Whoever loses an answer logs a refusal and looks the commit up in a journal with
one record for each log entry. The look-up is a scan, but it happens only after a failure, and
concurrent look-ups share one.

**No separate change index.** The same journal record lists the positions written.

**Participants are named by shard, not by key.** A split waits, for at most 2 s, until the shard has no
open prepare. So it copies only refusals, and the journal stays with the parent; `resolve` walks from
the anchor's shard to its ancestors.

**No birth rule.** The design hid an entity's old records behind the stamp of its newest header. A delete
must list the outgoing links anyway, so here it tombstones every record. Reading, diff, sync and pruning
then treat all records alike. The price is one tombstone for each prop override of a deleted entity.

**Shards know nothing of edits.** A delete, an `add` and a `put` are planned on the gateway from a fresh
strong read, and retried there. A shard sees only checks, read spans and writes, and never calls another
shard while it holds a commit. The price: adds to one prop proceed one log round at a time.

**No side channel for closed stamps, and no read index.** The ceiling must be renewed in the log about
once a second in any case, so that entry also carries the closed stamp. A strong read proves leadership
by waiting for the next entry, which on a busy shard is free. The interface to the Raft library is then
just propose and apply.

**No bound on clock error for strong reads.** Each read on a branch of several shards reports any newer
version, and the transaction moves past it or conflicts. A transaction that reads more than 64 spans, or
has been retried three times, passes the fork barrier once instead, and may then stay where it is.

**No frontier for cut-off reads.** A weak read that cannot be served asks the replicas within reach what
they have closed. That is fresher than a stamp sent round the cluster, and costs nothing until a failure.

**No index of recent writes.** A strong commit reads its spans again. That costs no more than the
transaction's own reads did, and a link to a hub reads nothing of the hub but its header.
