# A replica skipped an admin command that it did not know

**Found by** reading. No release has logged such a command yet, but rolling upgrades will.

**Cause.** Protobuf reports an unknown member of a `oneof` as not set, and `ShardState` took that for a command with no effect. An unknown kind of `Command` already halted it.

**Fix.** Both halt. A leader refuses to log such a command, which would otherwise halt all of its followers. No released format has a kind that was later removed, so old logs are not affected.

**Test.** `UnknownEntryTest`.
