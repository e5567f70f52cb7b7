# A deleted fork of an earlier sync came back unreadable

**Found by** a model, testing independently. A partner forked its study at the stamp of an earlier sync, and deleted that fork a retention later. After the next sync the fork could be undeleted but not read, and `backup`, `check` and `gc run` failed too.

**Cause.** A mirror dropped a stamp from its list unless a live fork stood on it. A fork straight from the mirror survives that, since its own row says when the stamp settled. One through another fork does not.

**Fix.** The stamp stays listed while any branch, deleted or not, reaches it through a fork. Nothing else was tried. A mirror that has dropped such a stamp already is not mended.

**Cost.** One pass over the branches when a sync finds a stamp that nothing else holds.

**Test.** `RestoredPastTest.deletedForkOfAnEarlierSyncComesBackReadable`.
