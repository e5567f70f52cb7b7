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
