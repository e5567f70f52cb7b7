# A client that was suspended with its node is told too low an age

**Outside the fault model. Found by** a model, testing independently.

**How it shows.** Both stand still for a minute with all their clocks, while others commit. A weak read then lacks those commits and calls its snapshot fresh.

**Cause.** Nothing that either can see has changed.

**Why there is no fix.** [The entry on suspended nodes](suspended-node.md) has the argument: the run cannot be told from one without the suspension until a peer's message arrives, and to wait for one makes it a strong read.

**Test.** `TrueSnapshotsTest.aClientThatWasSuspendedWithItsNodeIsToldAnAgeThatLacksOnlyTheSuspension`.
