# A new fork passed for the lost one whose id it had

**Found by** a model, from a lead, in the simulation. It was not run on real processes.

**How it showed.** A source was put back from a cold copy, and forked an old stamp. That fork drew the id of a lost one, which happens once in about 256 on a cluster that deals ids from a narrow window.
A study of the lost fork was merged into it, and that removed a commit which `main` had made between the two fork points.

**Cause.** Merges name a snapshot by its branch's id and its stamp. A stamp counts as an earlier branch's if it is below the fork point, or four minutes older than the fork. The lost fork's stamp was neither, since the time in which a cluster is down ages nothing.
So the new fork at that stamp was taken for the base.

**Fix.** A lost snapshot whose copy has another fork point than the present branch is of an earlier branch. With the same fork point, the present branch at that stamp is the right base anyway.

**Cost.** Such a merge looks through the catalog's copies once more. A partner has no such rule: it refuses merges between the two, for want of a base.

**Also tried.** Files of a new fork with the lost one's id, name and fork point were already refused without `--take-over`, and are right with it.

**Test.** `ReusedBranchIdsTest`.
