# A call that ends its node is sent to a second one, and can end a majority of three (open)

**Found by** a model, while fixing [the clients' retries](fatal-call-goes-to-every-node.md).

**How it shows.** Of three scripted nodes that die of any request, one call ends two. No call is known that still ends a real node.

**Cause.** A client repeats a call after one node's death, since it cannot tell that from any other loss of a node.

**Why a client cannot fix it.** In one run a node dies of the call, and in another its machine loses power while it serves the call. The client sees a closed connection in both. It must go on in the second, since the loss of one node is to be hidden, and so it goes on in the first. A dying node cannot be relied on to say which it was. What remains is to [let no call end a node](wrong-estimate-ends-a-node.md).

**Still open.** The second node could run a marked repeat on a small account. But a call ends a node only by memory that is on no account, so that would not stop it, and it would refuse large calls after every ordinary failover. A client must try a second node to outlast one death, and any call that ends a node is a bug of its own.

**Test.** `FatalCallTest.aCallUnderWhichTwoNodesHaveDiedIsSentToNoThird`, and `aFatalCallLeavesAMajorityOfThree`, which is expected to fail.
