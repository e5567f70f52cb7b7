# An id that was used again after collection confused merges

**Found by** a model, testing independently, and in part by `RoundTripTest`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A fork's link was not merged if the collected entity had had the same. Nor did it conflict with a deletion of its far end | The remains of a link counted as live, whatever had become of its source. So the base had it already | They count only while the source is collected too. Under a new entity they are a *former link*: absent from each side, and no removal |
| A merge gave a new entity the old one's links, and revived what those led to | The same | The same. A former link is handed on as remains, or it would seem removed after a third branch |
| After a `put`, a prop or content that was set to its old value was not merged | Without collection that is no change, but the target does not show it | `Repeats` compares what readers see, and writes what the target has only as remains |
| Both sides made the id again, and a conflict was missed until the remains were pruned | The old entity was taken for the base of two new ones | `PrunableRemains` leaves it out if the sweep came before the sides parted, and users made both. A merge marks what it revives, to tell that from a `create` |
| A conflict on an entity that nobody had | One copy had pruned remains that another still had | Remains from before the sides parted count only if every snapshot has that record |
| Deleting an entity that was `put` on remains was a conflict | A shortcut built the base's state from the changed records alone | It is not taken for such an entity |
| A `put` with over 450 kB of props made the merge wipe the target's other props | Measuring the props tidied the mark away, as a removed prop that hides nothing | Such an entity is not tidied |
| A `put` that cleared the content was merged without that | It found no content to clear | It writes the tombstone |

**Cost.** A merge looks up the header of each collected link's source, and old remains in all three snapshots. One that meets an id in use again, or an entity that has come back, reads the source's changes twice.
An entity that an earlier build revived on both sides has no mark, so its differences are conflicts.

**What failed.** I first wanted to ignore all remains that are older than the base. But two sides may each get the entity back from a third branch, and then only those remains say who changed what.
Next I took any header newer than the sweep for a new entity. A twin history showed that a side which never lost the entity may have retyped it, so the sweep must now lie in the sides' common past.
A former link at first counted again once the new entity was collected too. `ReusedIdsModelTest` showed false conflicts and an invented link on 8 of 200 seeds. A link now counts only if it went after its source's header was written, and 400 seeds pass.

**Test.** `MergeReusedIdsTest`, `ReusedIdsModelTest`, `MergeRebirthTest`, and two of `RestoredMergesTest`.
