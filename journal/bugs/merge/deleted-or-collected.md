# A merge cannot always tell an old deletion from a collection

**Found by** a model, reading the code. **Still open in part.**

**How it shows.** A merge stops with an `entity` conflict, `deleted or collected`, on an entity that one side simply deleted. It takes a base for which pruning spared no remains: one that only a forgotten partner kept, or data that 0.3.2 pruned, backed up or restored.

**Cause.** Once its remains or its tombstone are pruned, an entity has no record either way. And a sync or backup of a whole state writes a tombstone for whatever its source lacks.

**What was fixed.** A tombstone that the cluster wrote itself is [now trusted](rebase-forgets-a-partners-base.md), however old. The test that demanded the conflict there now demands the deletion.
As a cost, a restored cluster may doubt a deletion that the original would merge.

**What was weighed.** Trusting restored tombstones too would pass the test below, but a copy does not say which of them it made up, and a wrong guess deletes in silence. Marking those needs a new chunk format, and helps no existing backup.
A tag that shows the entity, or a lasting record of each sweep on a branch that is backed up, [now proves a deletion](../sync/old-backup-doubts-deletions.md). That leaves bases from before those records began, and entities that were really collected. For these no exact merge is possible short of keeping all remains for good, since the edits before the sweep are gone.

**An entity that the side never had** is doubted too, as in seed 2227 of `MergeTwinsTest`. One of two bases had it from a partner, and rested on a fork point of `main` that a restore and a rebase had let go. The conflict is real, and only its label differs from the twin's.
Two ways out fail on paper. Doubting only where the base has merged a later stamp of that branch does not help, since this one has. An entity that the forgotten stamp lacks cannot be pruned until a retention later, which would pass this seed but only put the doubt off.

**Test.** `RestoredRelativesTest.norIsItAConflictWhereAForkOfThatTimeWouldHaveNone` is marked as expected to fail. `whatWentLongAgo…` and `NamedSweepsTest` show that the doubt is reported, and never guessed at.
