# Java's lazy listings missed the transaction's own edits after a frame

**Found by** a model, testing independently.

**How it showed.** After a frame of three rows and a link, `scan` showed one row old and `linksFrom` no link.

**Cause.** The client counted a frame as one edit and the node as one for each row, and a listing names the edits that it sees by their number.

**Fix.** The client counts rows, for the limits too.

**Cost.** None.

**Test.** `OutcomesTest.aListingSeesEveryRowOfAFrame`.
