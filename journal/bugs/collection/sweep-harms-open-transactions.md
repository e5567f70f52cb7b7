# Sweeps tore open snapshots, and took what had been read

**Found by** a model, testing independently. A transaction saw one of two entities of a commit. What it read during a cut of 3 s was collected, and so was all that it held after a cut of 150 s.

**Cause.** Each time the collector gave up waiting, and the transaction paid. It waited only for those older than its flags, and a later one was shown a snapshot with the swept entities
left out. A pardon that failed dropped the hold. A silent node was passed over once a lease had run out.

**Fix.** The collector waits. A pass defers for every open transaction that can write, until the flags are a retention or ten minutes old. A transaction that lacks a pardon, or reads a stale
snapshot, holds the fence itself, and sends its pardons again before it commits. A silent node is waited for as long as a transaction can last, unless it is retired. The lease
and the hiding of records are gone. A strong transaction that does meet an entity swept since its snapshot fails with `Conflict`.

**Cost.** Garbage stays longer. With a dead node that nobody retires, garbage and old versions stay for 24 hours whatever the retention.
Two promises clashed: that nothing held is removed, which is the brief's, and that a silent node defers garbage for at most 150 s, which was our own. The first wins.

**Weak readers.** At first a weak read of a swept entity failed too, with `Expired`, because a transaction that is shown it holds something that is gone. That was the wrong trade. A weak snapshot may be
five seconds old, so a plain scan beside a pass failed now and then, as two traversals did in a night's run, although the snapshot's versions were all still stored. Now the read shows the snapshot, and the refusal has moved to the commit:

- It fails with `Expired` if an edit names an entity that was swept since the snapshot. The existence checks would catch a `link` or a `set`, but as `NotFound`, which `run` does not repeat. They would not catch a `put`, which would bring
  the entity back without its links. The commit asks about every id that it names, since the transaction may know an entity only as the target of a swept one's link.
- A pardon holds what its entity links to only through those links, and a swept entity has none. So from then on the transaction defers all garbage of its branch, as one without a pardon does.

**Not chosen.** Bringing the entity back from its remains would let a read change the graph. Refusing every commit of such a transaction would fail a report that scans and then stores a total.

**A cut in a sweep's last steps.** A node could be cut off just after it had answered the fence. A transaction there could send no pardon, and was shown the flagged entity while that sweep went ahead.
Now the coordinator polls once more before it deletes, and names the stamp up to which the branch's flags are due. A node that has answered that poll, or has started since the flag, shows such an entity only after a pardon.
That costs a round of calls for each sweep. Refusing every flagged entity without a pardon would have been simpler, but on a busy branch flags stand for a whole retention, and no scan on a cut-off node would work.

A cut-off node may also drop back to a snapshot from before the fence, which can lack the flags. It cannot know whether the sweep has ended, or which entities it takes, so it could only refuse every read.
Such a transaction stays what it was: a read of the past, whole, that cannot write. I tried refusing the flags that it does see; in 4 of 8 seeds it saw none.

**Test.** `HoldsTest`, and `RevivalTest.readAfterTheSweepShowsTheSnapshotAndTheIdsMayBeUsedAgain`.
