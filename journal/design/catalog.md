# The catalog: guarded updates on a copy

> Extended. A client's change now [acts once](catalog-changes.md), by a ticket and a stored receipt.

## The problem

Forks, tags, tokens, the collector's horizon, sync's job state and shard moves all need a small
serializable store that 1,000 nodes can read without asking anyone. Forks must not get in each
other's way, and must stay fast with 30,000 branches alive.

## Options

- **One command type for each operation, checked inside the state machine.** No retries, but every
  feature would add replicated code, and with it a format that can never change. Not built.
- **Compare-and-set on one version number.** Any two forks would conflict. Not built.
- **A body that runs on the caller's copy, with a guard for each row that it read.** Built. The state
  machine knows only paths and bytes. A guard is "this many rows here, none newer than my version",
  which covers absences and prefixes without tombstones.

The body first runs on the copy as it is. If it writes, the guards show whether that was fresh enough,
so a fork costs one round of the catalog's log. A refusal, or a run that writes nothing, is repeated
on a refreshed copy. The price: a body that reads all branches conflicts with every fork. Choosing a
fork's shard therefore reads unguarded, and guards only the id and the shard that it picked.

An amendment whose reply is lost is sent again under the same id. The first plan remembered only the
applied ones. On paper that fails: the copy that was refused can be followed by the delayed original,
whose guard on an absent name holds again by then. So refusals are remembered too.

## Reports

The starting design sent reports up the tree all the time. Instead the steward asks, through relays.
Relays keep no state, and `status` can run the same survey from any node at the moment it is called,
so it is never stale and needs no catalog.

## Figures

Three nodes, the Python client, on a 32-core machine with a load average of about 45 from other work,
so these are upper bounds:

| | Time |
| --- | --- |
| 3,000 forks in one call, up to 30,000 alive | 236 to 391 ms; 736 ms for the first call |
| One fork with 30,000 alive | p50 16 ms, p99 36 ms |

The goals of 100 ms and 10 ms are not shown. A profile of the bulk call gave about 20 ms for each
application of its 6,000 rows, half in the persistent maps and half in RocksDB, and two applications
are on its path: the group's and the caller's copy. Rows have since been sorted before they are sent;
that was not measured on its own.
