# A partner that was merely late sent chunks through the command

**Found by** a model, in a rehearsal across machines and in the run on 1,000 nodes.

**How it showed.** After the first crash on the partner, the command said "Chunks pass through this process: timed out waiting for the catalog", and cut and carried such chunks itself.

**Cause.** Every failure outside the source counted as an obstacle, like a firewall. And the empty call by which a node tries its way queued behind chunks and needed the partner's catalog, so it failed for the same reason.

**Fix.** The empty call is answered at once. A transient failure after it has succeeded is tried by the nodes eight times before the command takes over.

**Cost.** None seen. A refusal that is not transient still goes to the command, which so learns its real error.

**Test.** `CarrierTest.aPartnerThatIsLateDoesNotSendChunksThroughTheCommand`.
