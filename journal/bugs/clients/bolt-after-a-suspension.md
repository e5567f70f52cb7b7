# A connected Bolt driver read an old snapshot as fresh after its node was suspended

**Found by** a model that reviewed the code.

**Cause.** A node whose clocks both stood still learns of that from the time in a client's batch, or from the check that each new connection gets. Bolt carries no time, and its connections are pooled.

**Fix.** Each weak Bolt transaction repeats the new connection's check (`TimeChecks.Check.repeat`).

**Cost.** A round trip to the catalog's members, which the transactions that begin together on a lane share. It was not timed. A node that is cut off from all now tells a connected driver the greatest age, as it told a new one.

**Test.** `TrueSnapshotsTest.aBoltDriverThatWasConnectedBeforeTheSuspensionIsToldThatItsSnapshotIsOld`.
