# A reach without its link took a user's link of another type

**Found by** a model, testing independently, on b2a09857.

**How it showed.** A keyed table of reaches between junctions was imported with `--replace` after its entities alone. A user's `monitors` link between the same junctions was removed.

**Cause.** An [earlier fix](junction-reach-takes-other-links.md), d06916f8, let any link between the ends be the reach's own if its key is unknown.

**Fix.** That holds only for the types of the files, or for junctions that the reach leaves.

**Cost.** None.

**Test.** `DoubtfulLinksTest.aReachWithoutItsLinkTakesNoneOfAnotherType`.
