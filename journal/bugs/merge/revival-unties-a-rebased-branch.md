# After a revival, a rebased branch merged with its forks from too old a base

**Found by** `RebaseTwinsTest`. In no release.

**How it showed.** A merge into an earlier fork had a false conflict, `deleted` against `linked`. Its base was the parent, and not the fork point.

**Cause.** Markers that were written in a [damaged stretch](partial-merge-passes-for-deletion.md) are set aside. Those of a rebase in that stretch went too, though nothing else ties the branch to its earlier forks. The first guess, the proof of severed links, was wrong.

**Fix.** Markers up to the branch's rebase are trusted, as before.

**Cost.** A rebase that a revival leaves standing is taken to be whole.

**Test.** `RebaseTwinsTest`; no staged one yet.
