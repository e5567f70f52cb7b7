# A read from before a large merge claimed to be the present

**Found by.** A model, testing independently.

**How it showed.** A node that was paused during a large merge and then cut off gave an age of 0 for a snapshot that lacked a commit of 6 s ago.

**Cause.** It trusted its copy of the catalog that the merge was still being written, for 3.5 s after it had taken the last answer out of its socket.

**Fix.** It asks the catalog before it chooses that stamp. It used to ask afterwards, and to go by its copy once it knew of the cut.

**Cost.** None: the call was made before too.

**Tests.** `AgeBeforeMergeTest`.
