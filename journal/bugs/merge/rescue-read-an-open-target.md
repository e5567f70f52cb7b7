# A rescue was refused as if a clock were wrong

Seed 7 of `TimelinesTest.aMergeOfAnyStudyIntoAnyHistoryIsRefusedOrLosesNothing`, on f6e0ec17, got `Unavailable` for "stamp 9223372036854775807".
A small merge names its target by the highest stamp, so that all its commits count towards the base. `Witnesses` was the first code to read that view.
It now gets the target's latest snapshot, and the seed passes on that commit. No answer was wrong. The case has no test of its own.
