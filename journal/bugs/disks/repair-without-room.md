# A repair on a half-full disk never ended

Found by a model, testing independently. The damaged store stayed until the replicas were back, and they had no room until it went.

**Cause.** It was kept as a possible last copy, even when peers were offering the state.

**Fix.** It goes once every replica that still waits has been offered its state and lacked only the room. The ranges that a repair erases are now compacted too.

**Cost.** None.

**Test.** `CopiesWithoutRoomTest.aDamagedStoreMakesWayOnlyForAStateThatAPeerIsSending`.
