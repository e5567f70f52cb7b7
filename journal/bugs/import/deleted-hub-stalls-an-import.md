# An import that deleted a hub did not end

**Found by** a model, testing the fix of [blind writes](blind-writes.md) independently. No release had it.

**How it showed.** `--replace-all` was to delete an entity with 40,000 incoming links. With no other writer it had not ended after 240 s, where 0.4.0 took 12 s.

**Cause.** The plan read the hub's incoming links, which made them a premise of each `unlink`. So every commit read them all again, and conflicted with the import's other commits.

**Fix.** That list is no premise. `--replace-all` reads every entity's outgoing links, so each `unlink` is still checked at its source, and the nodes refuse the delete if a link has been added.

**Cost.** None.

**Test.** `BusyHubTest.commitsThatUnlinkADeletedHubDoNotConflictWithEachOther`.
