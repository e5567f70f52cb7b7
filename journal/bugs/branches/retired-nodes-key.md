# A retired node's key stays that of a member

**Still open. Found by** a model, reading the code.

**How it shows.** A retired node goes on receiving the catalog, and its key would let any program act as a node.

**Cause.** Peers check only that the cluster's authority signed a certificate, and certificates do not expire.

**No fix has been attempted.** Refusing a retired address would not help, since a key's holder can claim any. Nodes on one host also share a key. A fix needs a certificate for each node, and a list of revoked ones in the catalog. Replacing the authority is the remedy today. The simulation has no certificates, so the test shows only that a retired node is still served.

**Test.** `RevokedTokensTest.aRetiredNodeIsToldNothingMore`, marked as expected to fail.
