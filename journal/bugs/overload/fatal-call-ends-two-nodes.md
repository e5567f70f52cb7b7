# A call that ends its node is sent to a second one, and can end a majority of three (open)

**Found by** a model, while fixing [the clients' retries](fatal-call-goes-to-every-node.md).

**How it shows.** Of three scripted nodes that die of any request, one call ends two. No call is known that still ends a real node.

**Cause.** A client repeats a call after one node's death, since it cannot tell that from any other loss of a node.

**No fix was tried yet.** Giving up at the first death would break the promise to hide one node's loss.

**Test.** `FatalCallTest.aFatalCallLeavesAMajorityOfThree` is expected to fail.
