# A query's large write was told to try later on an idle node

**Found by** a model, on three processes with heaps of 512 MiB. `UNWIND range(1, 100000) AS i CREATE (:M {i: i, s: 'reach' + i})` failed with "other requests fill this node's memory", and so did
`MATCH (m:M) SET m.a = m.a + 1` on 100,000 entities. With 30,000 both worked, and `tx.create` took 100,000.

**Cause.** A query holds its rows on an account of its own, and then puts its edits on its transaction's. One that is alone on a node may use most of the heap, but the budget counted
only the drawing account and its parent as that one. To the transaction, its own query was a stranger. This is the third bug of the kind, after
[request-crowds-itself-out](request-crowds-itself-out.md) and [table-crowds-itself-out](table-crowds-itself-out.md).

Also, the edits of a query that was refused for exceeding the transaction's limits stayed charged until the transaction ended.

**Fix.** A transaction's account knows what it and all its requests hold. That sum decides whether it is alone, and whether it could ever fit. The room that it must leave to others is as before.
A query's edits are charged only once they have been accepted.

**Cost.** A write by query still takes more memory than plain calls. 100,000 rows of three values, passed as a parameter, are now refused on such a heap with the advice to split them; 60,000 work.

**Tests.** `HeapBudgetTest.whatARequestHoldsDoesNotCrowdOutItsTransactionOrItsOtherRequests`, and `aLargeWriteIsNotCrowdedOutByItself` and `aWriteThatIsRefusedKeepsNoMemory` in `QueryPromisesTest`.
