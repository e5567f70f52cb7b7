# A late revival named a kept stamp that could not be read

**Who found it.** A model, testing independently.

**How it showed.** Two nodes came back empty, and `revive` was run more than a retention later. It listed `main` as whole up to a stamp, and a fork of that stamp was `Expired`.

**Cause.** A silent node holds the horizon back, but these nodes answered. So the horizon passed the stamp at which their shard had stopped. The revival then skipped the pin, and reported the stamp all the same.

**Fix.** The horizon stays at or below the stamp up to which every shard has decided its commits. And a revival names only a stamp that it has pinned. If the survivor is further behind than retention, that is the newest tag or fork point below, or none.

**Cost.** While any shard has no majority, no old versions are pruned anywhere.

**Other ways, and wrong guesses.** Reporting no stamp would have ended the false promise, but left a late admin with no whole state at all.

**Test.** `KeptStampTest.itIsThereHoweverLateTheRevivalComes`.
