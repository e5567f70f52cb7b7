# Three histories merged otherwise after a restore (open)

**Found by** a model, testing independently.

**How it showed.** Random histories that used collected ids again, and undid commits, ran on a cluster and on its restored copy. Three gave different merges.

**Cause.** Not traced. One such case, a creation that was undone twice, was traced and has a fix. The three were not run again after it.

**Fix.** None was tried yet.

**Cost.** None.

**Test.** None yet.
