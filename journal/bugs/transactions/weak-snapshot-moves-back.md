# A weak snapshot moved back after the client had been told it

**Found by.** A model, testing independently.

**How it showed.** `tx.snapshot` was 0.3 to 0.8 s lower after a second read that met an election.

**Cause.** A snapshot dropped back to any stamp that gave the same answers so far.

**Fix.** It does so only while the request says that the client has made no use of the stamp or its age. The clients say that until the program asks for either.

**Cost.** A transaction that has asked for its snapshot waits for the election, and in a partition is `Unavailable`.

**Tests.** `RealTimeOrderTest.aWeakSnapshotThatTheClientKnowsDoesNotMoveBack`.
