# An upgrade right after a crash disowned the partners' mirrors

**How it showed.** 0.3.2 exported under load, was killed seconds later, and was upgraded. In two of three runs the next sync was refused, since the mirror "may have commits that this source lost", and so was a study's merge. Nothing had been lost.

**Cause.** The first timeline records what the earlier release had sent. The steward drew it from a copy of the catalog that had not caught up with the log, and then checked only that nobody else had drawn one.

**Fix.** That check also compares what was sent. **Cost.** The first timeline may come a round later.

**Test.** `TimelinesTest` in `server/model`. With the fix, the folders of a failed run were upgraded again: two such timelines were turned down, and the sync went through.
