# One folder of another cluster made the healthy nodes set their data aside

Found by a model, testing independently. Its counters were higher, and its peers believed them.

**Cause.** Only the catalog's calls named their cluster. All founders have the same incarnations and group ids.

**Fix.** The first frame of every connection names the cluster of the sender's folder, and a node accepts peers only once it knows its own. That covers consensus, reads and commits at once.

**Cost.** Eight bytes for each connection. The foreign node keeps running, isolated, since it cannot tell which side is wrong.

**Test.** `TransportTest.aFolderOfAnotherClusterIsRefusedWhateverItsCertificate`.
