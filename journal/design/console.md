# The console

The console has to run on any node, with no outside assets, and stay usable at 1,000 nodes and 3,000
branches. One design was built. The alternatives below were weighed, not measured.

## A generic bridge

Endpoints shaped for each page would have repeated the API's paging and permission checks. Instead a
list of read-only calls is passed through protobuf's JSON, which also quotes 64-bit numbers: stamps
are near 2^58, and a JavaScript number would round them to another snapshot. The list is explicit
rather than "whatever a reader may call", so that a new call is not exposed by accident. gRPC-Web
would have needed generated code, and with it a build step.

An entity page is several reads. Keeping a transaction open between HTTP requests would need state
and leases on the server, so the page fixes a stamp first and each read is a transaction of its own
at that stamp.

## Latency in the status

The status had rates and lag but no latency. The options:

- The browser reads every node's `/metrics`: 1,000 cross-origin connections, each with a certificate
  to trust.
- A second histogram in the core: more work for each commit, and two figures that could disagree.
- Running totals in the status, subtracted by the browser: wrong whenever a node restarts or misses a
  survey, unless all nodes' buckets are sent, and of no use to a single `status` call.
- Chosen: each node copies its Prometheus histogram every 2 s and reports the growth over the last
  five copies. Buckets add up across nodes, which percentiles do not. The cost is coarseness: one
  request in 16, and buckets up to 2.5 times as wide as the one before.

## Drawing

A force layout needs a library or a simulation, and turns a hub into a hairball. Three columns (links
in, the entity, links out) show direction, repeat exactly, and take one function. They show one hop
only; a click moves on. The first version put every link's type above its arrow, where the arrows of
the lower half ran through it; the screenshot showed that, and no assertion would have.

## Globs, plots and files

A query of a glob runs in the browser, as one `Read` for each branch, six at a time. The node's own query across branches was not used: its result comes in pages behind a cursor, and the console's calls keep nothing between them, which is what lets any node serve any call.
So the console has no aggregates across branches. A histogram of one column over all branches answers the commonest such question. The plots are 130 lines of SVG, since a library would need a build step or a script from another site.

Modelers reported seven faults, and `WhatIsShownTest` failed for each before its fix, but for the slow node, which `LargeClusterTest` has:

| Fault | Cause | The rule now |
| --- | --- | --- |
| One text made a column sort as 0.5, 0.25, 0.125 | Such a column was sorted by its shown text, with digits compared as whole numbers | Each cell has a key in the order of `ORDER BY`. The test compares with the node's own order. So null now comes last, where it came first |
| A filter missed `"1440477"` | Quotes meant whole words, and the shown quotes were no word's edge | Either reading matches |
| A filter missed `flow 1.5` | The searched text was the cell's parts with no space between them | A name matches with its old value, its new one or both. The history's fields had not been searched at all |
| After a rebase, the log had no commits | A log begins at the rebase unless `since` is earlier, and any `since` may have expired | The last page says where the earlier log ends, and the console goes on from there |
| A slow node was green | Only the banner's sentence had that fact. So it was for a full or damaged disk and a wrong clock | The code that writes the sentence also marks the node |
| Back lost the sort and page | Only the filter was kept in the browser's history | All three are |
| A commit's page lacked its author and message; some spaces could not be seen | It was a plain diff | A page of its own. Whatever Unicode calls a separator, control or ignorable is escaped, which also splits joined emoji |
