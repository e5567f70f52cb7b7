# One deeply nested request halted the followers for good

**Found by** a model, testing independently.

**How it showed.** A commit of 400 bytes, whose condition held an unknown field 96 groups deep, halted two of three nodes, and again at every start.

**Cause.** Protobuf stops at 100 levels. The request was within that, but the leader logged the condition some levels further down, where the followers could not parse it. Any part of a request that is copied into an entry or a reply had the same fault.

**Fix.** Two limits with a gap between them. A node takes requests of up to 32 levels, and parses what nodes wrote up to 128. So nothing that is taken can become too deep, and a log that an earlier release poisoned can be replayed.

**Cost.** None measured. No valid request has more than about ten levels.

**Tried, or weighed and dropped.** Stripping unknown fields from the condition alone, as was done for commit ids, leaves every other copied message. Discarding them all at the front would turn a value of a newer kind into the removal of its prop.

**Test.** `GrpcServerTest.takesNothingThatWouldBeTooDeepToParseInsideAnotherMessage` and `DeepEntryTest`.
