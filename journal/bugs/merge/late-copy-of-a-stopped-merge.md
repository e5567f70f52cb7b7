# A very late copy of a stopped merge committed

**Found by** a model, testing independently.

**How it showed.** A proxy held a request for 690 s. The client had been told of a conflict by another node, and the user had put the target's value back. The copy then merged.

**Cause.** Only requests that commit [leave their id for good](late-copy-of-a-reset.md). The [verdict on the others](stopped-merge-lands-later.md) left the catalog after ten minutes.

**Fix.** A client takes a [ticket](../../design/catalog-changes.md) before its first copy, and the request carries the ticket's version. Discarding a verdict raises a figure to the version of its row, and a request that began earlier, and has neither a verdict nor a job, is `Expired`. So no clock takes part.

For clients that send no version, the row becomes a short refusal after ten minutes, and the newest 10,000 of those stay. That was the whole of the first fix.

**Ways not taken.** Writing the id into the target would be a commit, which a stopped merge promises not to make. A last valid stamp in the request would need the client's clock, and would end a merge that rightly waits for long. Renewing the ticket while a merge runs is wrong: one taken after the verdict would outlive it.

**Cost.** One more call to a node for each merge, with no log entry. A request that has to begin anew after over ten minutes and 10,000 other verdicts is refused, and must be run again. Up to 10,000 small rows stay on every node.

**A request without a version** says nothing of its age, and was tried anew once its row had gone. It is now refused from the moment that the cluster has discarded any row. Until then a missing row proves that it is new, so refusing all such requests from the upgrade on would have stopped old clients, and gRPC programs that follow the guide, for nothing. A request without an id has no copies, and gets the node's version of the catalog. So does the merge inside a rebase, which had cleared the field.

**Test.** `LateMergeRequestTest.mergeThatAConflictStoppedDoesNotCommitMuchLater`, `norOnceItsVerdictHasMadeWayForOthers` and `norIfItsClientTookNoTicket`.
