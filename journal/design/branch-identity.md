# A handle names one branch

**Problem.** The clients sent a branch's name for most calls and its id for the rest. Names are free at once
and ids five minutes after the horizon has passed the deletion. A stale handle's `set_ttl` deleted the next branch of its name, and after
some ten thousand forks a stale handle committed into an unrelated branch.

| Option | Verdict |
| --- | --- |
| Never use an id again | Ids are positions, and say which shard a branch starts on. They would run out. |
| Put a serial number on the wire as the id | Protects released clients fully, but needs an index and a counter that all forks contend for, and gives "id" two meanings in every message. |
| Id and fork stamp, as sync does | Two forks from one tag share the stamp. |
| A random number in the row | Every place that makes a row must draw one. |
| **Id and the catalog version that made the row** | Set in one place, never repeats, needs no index, and rows from before read as version 0. |

Calls that take a name get the pair as text, `@id.generation`, in the same field. No name can hold an `@`, and one
look-up serves tags, merges, digests, tables and sync, so no request message but three needed a new field.

**Clients of the first release** send no generation. At first each era of the horizon drew ids of its own remainder modulo 1,021, which kept such
a client from meeting another branch for about three years. That served nobody else, so it is gone, and those clients are told to upgrade.

**`resolve()`** still answers for a deleted branch whose records exist. `NotFound` there would hide a commit that
a fork or an undeletion can show. For the same reason `commit()` never passes on a `NotFound` from its own resolving.
