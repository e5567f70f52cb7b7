# Rebases, picks and reverts took remains for live records

**Found by** a model, testing independently, in part with histories whose results need no model of a merge.

**How it showed.** In each case an id had been collected, an older tag kept its [remains](../../design/remains.md), and the id was used again.

- A rebase dropped an acknowledged entity and its link, if they repeated the collected ones. A pick or merge of that commit brought nothing.
- A rebase gave an entity that was `put` the type and props of the collected one.
- Reverting the creation left the entity there, with the collected one's values.
- Reverting a link that the old entity once had left the link. So did merging or rebasing a reset that had removed it.

**Cause.** A merge decides values as if nothing had been collected, and afterwards works out what is in sight from what it wrote. Going from remains to a live record of the same value writes nothing, and going back looks like an update.
That suits a merge, which keeps its source. A rebase deletes its source, and a revert promises an earlier state.

**Fix.** What is in sight is merged too.

| Part | Rule |
| --- | --- |
| `RemainsUnseenByReplay` | A rebase, pick or revert does without the remains under an entity that a user made. Its creation is then a creation, and undoing it a deletion, with their usual conflicts. |
| `Arrivals` | An entity that came into sight in the source does so in the result. A plain merge asks that it was made after the base's sweep, or a fork's inherited garbage would return every night. A revert undoes no sweep. |
| `Departures` | An entity that went out of sight in the source does so in the result of a rebase, pick or revert, unless something changed or links it. |
| `ReplayedCollection` | What goes out of sight gets the source's remains back. |
| `Uncollected`, `BranchReset` | A live entity that loses a link by a revert or reset gets a plain tombstone, as after `unlink`. |

**Ways not taken.** Leaving the revert's tombstone on the entity is shorter, but it travels as a deletion to a branch that has adopted the old entity. Likewise a rebase that merely dropped the old props from a `put` would remove them from that branch in the next merge, so it copies the put's mark too.
Ignoring all remains in a replay would stop a revert from bringing back what was collected because of the commit.

My first version took the parent's own sweep for a change, so a fork's `put` got the old type if both had collected the entity. A seeded history showed it.

**Cost.** A merge that meets remains reads the source's changes once more, and a rebase, pick or revert four more times. A rebase now writes the remains of what the fork had collected, where that garbage used to return.
It holds the ids of those that stay in memory. No format changed.

**Test.** `ReplaysOverRemainsTest`, and `MergeIdentitiesTest`, whose four properties failed on 23, 11, 16 and 4 of 24 seeds before the fix.
