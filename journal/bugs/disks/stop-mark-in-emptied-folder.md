# A node that was stopped after its folder was emptied never started on it

Found by a model, testing independently. The folder was replaced while the node ran, and the node then got SIGTERM. Every later start ended with "neither empty nor a node's folder".
Release 0.2.0 refilled it.

**Cause.** The mark `stopping`, which [lets `up` wait](../commands/up-options-and-stopping.md), is made by path, so it landed in the new folder. There it passed for somebody else's file.

**Fix.** A new folder may hold the mark, and `up` does not count it as data. Leaving the mark out would have kept `up` from waiting for that node.

**Cost.** None.

**Test.** `DataFolderTest.takesAFolderThatWasEmptiedBeforeItsNodeStopped` and `LocalClusterTest.takesNoMarkOfAStopForData`.
