# A short absence became a day long after a restart

Found by a model, with seeds 1068001, 1068002 and 1068005 of `RecentTroubleTest.namesANodeThatWasLostForADay` on e5d53eb.

A node was away for 30 s, and later the whole cluster for a day. `status` then said that the node had not answered for 90,037 s.

The steward's first round after the start planned on a copy of the catalog that lacked the end of the absence, and recorded that end again. Its other steps on rows are taken only if the row
is still what they were planned on. Now those of `NodeAbsences` are too, at no cost.

The test runs 20 seeds in place of 3, of which 5 failed before the fix.
