# At a full heap, harmless scans and open transactions got a final error

**Found by** a model that reviewed the guarantees.

**Cause.** [The guard](wrong-estimate-ends-a-node.md) stops work by all that it has ever handled, since nothing tells what it holds. A long scan has handled much and holds little. All that was stopped got `InvalidArgument`, so that the culprit would not be sent to the next node.

**Fix.** All get `Unavailable`, unless a measurement convicts one. The reply waits for the guard's next full collection. If the alarm stopped just this work, and an eighth of the heap has come free that no account had, the error is final. Accounted memory is left out, since caches and finished requests free that at the same moment.

**Weighed and dropped.** To blame the largest by its account is a guess, and the guard exists for accounts that are wrong. To stop one at a time would find every culprit, but takes a full collection for each suspect while the culprit grows on.

**Cost.** About a quarter of a second before the error. A culprit that is stopped beside others, or on another node than its gateway, is repeated until it is alone or its time is up, and fills a heap each time.

**Test.** `HeapAlarmTest`, and `HeapGuardTest` with a real heap.

**It came back for commits.** Among sixteen commits of 60 MB on a heap of 1 GiB, `SmallHeapTest` once got the final error. Probably the alarm stopped one of them just as the node finished with another's log entry, which no account has. A commit's size is limited and drawn beforehand, so it now always gets `Unavailable`. One that does fill a heap is repeated until its time is up.
