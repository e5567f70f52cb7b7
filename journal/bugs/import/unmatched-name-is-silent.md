# A line for `--remove-links` that matched no link was passed over in silence

**Found by** a model, running imports on altered copies of their files.

**How it showed.** With a name altered in the list, the import succeeded and the link stayed. Nothing pointed to that line.

**Cause.** The planner looked up each link in doubt in the list, and never asked what was left of the list.

**Fix.** A note counts the lines for which no link goes, and shows the first with its number.

**Weighed and dropped.** A refusal. A mistyped link looks just like one that an earlier run has removed, so an interrupted import could not be repeated.

**Cost.** A repeated import prints the note too.

**Test.** `UnmatchedNamesTest`.
