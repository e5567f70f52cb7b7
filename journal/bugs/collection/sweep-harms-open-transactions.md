# Sweeps tore open snapshots, and took what had been read

**Found by** a model, testing independently. A transaction saw one of two entities of a commit. What it read during a cut of 3 s was collected, and so was all that it held after a cut of 150 s.

**Cause.** Each time the collector gave up waiting, and the transaction paid. It waited only for those older than its flags, and a later one was shown a snapshot with the swept entities
left out. A pardon that failed dropped the hold. A silent node was passed over once a lease had run out.

**Fix.** The collector waits. A pass defers for every open transaction that can write, until the flags are a retention or ten minutes old. A transaction that lacks a pardon, or reads a stale
snapshot, holds the fence itself, and sends its pardons again before it commits. A silent node is waited for as long as a transaction can last, unless it is retired. The lease
and the hiding of records are gone. A transaction that does meet an entity swept since its snapshot fails: with `Conflict`, or `Expired` if it is weak.

**Cost.** Garbage stays longer. With a dead node that nobody retires, garbage and old versions stay for 24 hours whatever the retention. A weak read can raise `Expired`.
Two promises clashed: that nothing held is removed, which is the brief's, and that a silent node defers garbage for at most 150 s, which was our own. The first wins.

**Not chosen.** Showing the swept entity keeps the snapshot whole, but the transaction then holds something that is gone. Bringing it back from its remains would let a read change the graph.

**A cut in a sweep's last steps.** A node could be cut off just after it had answered the fence. A transaction there could send no pardon, and was shown the flagged entity while that sweep went ahead.
Now the coordinator polls once more before it deletes, and names the stamp up to which the branch's flags are due. A node that has answered that poll, or has started since the flag, shows such an entity only after a pardon.
That costs a round of calls for each sweep. Refusing every flagged entity without a pardon would have been simpler, but on a busy branch flags stand for a whole retention, and no scan on a cut-off node would work.

A cut-off node may also drop back to a snapshot from before the fence, which can lack the flags. It cannot know whether the sweep has ended, or which entities it takes, so it could only refuse every read.
Such a transaction stays what it was: a read of the past, whole, that cannot write. I tried refusing the flags that it does see; in 4 of 8 seeds it saw none.

**Test.** `HoldsTest`, and `RevivalTest.readAfterTheSweepIsRefusedAndTheIdsMayBeUsedAgain`.
