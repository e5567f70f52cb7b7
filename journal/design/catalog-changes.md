# Changes to the catalog act once

## The problem

With one node of three cut off for 4 s, a client sent `set_ttl(6)` there, moved on, was told OK, and then set no time to live. After the heal the
first node carried out its copy, and the branch was deleted. A late `delete_branch` took a newer branch of the same name.

Each call had its own patch. Forks, deletions and tags kept a receipt for ten minutes, but only on success, so a copy of a deletion that had been told
`NotFound` could still act. `set_ttl`, `protect` and `retire` had nothing, since they looked idempotent. A repeated `token create` replaced the earlier token, so a late
copy would have broken the one that the user had been given. Nothing could be resolved, and nothing stopped a copy that outlived its receipt.

## Options

| Option | Verdict |
| --- | --- |
| Receipts for the remaining calls | Leaves refusals, unresolved calls and copies that outlive their receipts. |
| A commit's id as it is: client, counter and time of sending | Acts once. But the time that a client last heard is up to 5 s old, so it cannot say whether a branch was forked before the call or after it. |
| The client looks the name up, and deletes by id and generation | One patch for each call. A cut-off node can answer with an earlier branch, and tags have no generation. |
| Remember the highest counter of each client | Threads share a client, and it does nothing against another process that reuses the name. |
| **An id, and a ticket that holds the catalog's version** | Built. |

The first three were rejected on paper, for what they guarantee.

The rule has three parts, all in `ClientChange` and `ChangeReceipts`:

1. The first verdict under an id is stored in the same update as the change. A refusal is a verdict, and resolving stores one, as it does for a commit.
2. A change conflicts if the row that it names is newer than its ticket. A client that is still in the call takes a new ticket; an abandoned copy cannot.
3. Discarding a receipt raises a figure, below which tickets are refused. No clock takes part, so the number of receipts can be capped without risk.

My first plan took the ticket from a refreshed catalog, which is one more round of its log for every change. That is needless: a ticket that is too old only causes
a conflict, so a node answers from its own copy.

A token's secret is never stored, so a receipt cannot repeat it. The ticket carries 32 random bytes from which every copy makes the same secret.

## What it costs

One more call to a node, with no log entry. Three nodes, one Python client, 400 forks and deletions in turn, medians in ms. The machine had a load average of about 55, and the
first two pairs show that more than the change. In the quietest pair a change takes 0.8 to 0.9 ms longer.

| Pair | Fork before | after | Deletion before | after |
| --- | --- | --- | --- | --- |
| 1 | 20.1 | 19.9 | 15.1 | 16.3 |
| 2 | 21.2 | 12.8 | 15.2 | 10.5 |
| 3 | 10.4 | 11.1 | 8.6 | 9.5 |

A refusal now takes one more log entry, which was not timed. Receipts live for 65 minutes, not ten, and at most 50,000 outlast a sweep.

## How it is checked

`LateCopies` makes random changes against a model. Copies arrive up to 6 s late, and one request in five is held back behind later ones. It runs alone, under
faults, and in the campaign. Without receipts for refusals 7 of its 8 seeds fail, and without the comparison with the ticket all 8.

## What remains

A merge is a commit with receipts of its own, and [carries only a ticket's version](../bugs/merge/late-copy-of-a-stopped-merge.md). The steps of a sync are safe to repeat and take none; the one that could undo a later call [has a check of its own](../bugs/branches/late-plan.md).
