# A reset of many links ended a majority

**Found by** a model, testing independently.

**How it showed.** A reset that took back 20,000 entities with 20 incoming links each ended two nodes of 512 MiB. A `diff` of the same changes took 7 s.

**Cause.** A reply of `ChangeService` can have megabytes, since its limit holds for each of up to 1,000 spans. `ViewDiff.step` looked at only as many records as the page still had room for, and counted the unwanted incoming halves among them. So it read nearly the same reply hundreds of times for one page. Each change was a slice, which kept its whole reply alive.

**Fix.** A step counts only wanted records, so it uses a reply up or fills the page. Changes that are under a quarter of what was read are copied out. That holds for every user of `ViewDiff`, and also where most records turn out equal.

**Wrong guesses.** The first two tests passed on the old code: 5,000 entities on a real node of 192 MiB, and 3,000 in the simulation with its usual heap. The size of the replies depends on which kind of `ChangeIndex` fits, which is the likely reason. With a heap of 128 MiB the simulation showed it.

**Cost.** A copy of sparse changes.

**Test.** `ResetMemoryTest`.
