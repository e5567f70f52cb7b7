# A client took a fatal call to every node

**Found by** a model, testing independently.

**How it showed.** A query that [ran its node out of memory](tiny-values-exhaust-heap.md) was sent to the next node, and to the next, until all had ended.

**Cause.** The clients repeat a call whose node is lost for as long as time is left.

**Fix.** Both clients note the sessions on which a call was sent. Once two tries have each taken over half a second, and the connections to two of those nodes have broken, the call ends with an `Unavailable` that names them. `run` does not repeat that. A node that announced its stop does not count.

**Not chosen.** Giving up after the first node would save the majority of a cluster of three. But a client cannot tell that death from any other, and hiding one node's loss is a promise. So small clusters rely on [the node's own guard](wrong-estimate-ends-a-node.md). Without the half second, connections that a firewall had forgotten would count as deaths.

**Cost and limits.** A long call during which two nodes die of other causes is no longer repeated. A call that ends its node at once is not caught, nor is a merge, whose job is followed by many short calls.

**Test.** `FatalCallTest`, and Python's `test_heavy_calls.py`.
