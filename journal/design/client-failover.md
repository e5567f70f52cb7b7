# How a client survives its node

> Partly replaced. [overload.md](overload.md) has the present rules for a node that refuses work, and [lock-table.md](lock-table.md) has replaced the turns.

**Problem.** A node holds a transaction's snapshot, and may die or freeze at any moment. The caller
must still get one of three honest answers, mostly without noticing, and a frozen node looks just
like a slow request.

## Choices

- **Edits wait in the client.** Until its first reply, a transaction is only a list of edits, so it
  can start afresh anywhere, and a write-only transaction is one request. The price is that an edit's
  error comes late.
- **A commit is resolved, never sent again.** Sending it again under the same id would need the shard
  to deduplicate every commit on its fast path. Resolving costs only when a reply is lost.
- **Pings on the stream tell frozen from slow.** gRPC's own keepalive, in Java, cannot go below 10 s.
  A client that has waited 200 ms pings, and 800 ms more of silence moves what can be moved. The
  stream stays open, since the node may only be collecting garbage, and transactions that have read
  would be lost with it. A call stops moving after two slow failures: then the line is the likelier
  cause, and a large reply would never arrive anywhere.
- **A refusal is retried only twice.** Retrying until the timeout would multiply the load on a
  cluster that refuses because it is overloaded.
- **No batching timer.** Requests that gather while the event loop is busy leave together.

Only this design was built; the alternatives above were rejected by argument.

## Measured

One run each, on a shared machine with a load average of 30 to 65, so the figures are pessimistic.

| What | Figure |
| --- | --- |
| Java on 4 cores, 3,000 in flight, half reads and half commits, against a stub that answers at once | 374,000 to 472,000 requests/s after warm-up; 4.5 to 6.1 µs of CPU each |
| Python, a `get` in an open transaction | 0.70 ms of CPU |
| Python, an empty batch on a bare grpcio stream | 0.61 ms of CPU |
| Python, 32 threads of one-read transactions | 1,700/s |

We first suspected our own reader thread of Python's cost. The bare stream showed that nearly all of
it is grpcio's, so we left it, and did not reach into grpcio's private API.

## What the client tests found

400 concurrent adds to one prop, meant to test failover, timed out. We blamed the frozen node, but
they did so without any fault: 10 commits a second. A wait in the shard's queue for the entity
outlasted the gateway's patience, left a turn behind that nobody took, and queued again. Now a waiter
is answered within 500 ms, keeps its place by asking again, and is passed over while absent. The 400
take 1.6 to 2.6 s, and 2 to 5 s when a node freezes midway.

## Failing over under load

Against three stubs at 200,000 operations a second, a killed stub cost a gap of 0.4 s, but a frozen one 1.9 s and
158,000 refusals. A third of the load had piled up for it during the second of grace. Holding and moving those
calls caused pauses of up to 300 ms in the client, which then took its own backlog for the cluster's. Now the Java
client sends new work elsewhere once a ping is 150 ms overdue, and still waits the full second before it gives up
on what it has sent. The gap was then 1.0 s, with 3,300 refusals (one run each, beside other load).

A call that fails slowly makes the client shun its node for 5 s, in case that is cut off. But two nodes that carry
the load of three fail some calls slowly too, and shunning one has the other pass all its work on. The Java client
now shuns no node that has acknowledged a write in the last half second. With a node killed at 45,000 commits/s the
longest gap was 3.4 s before and 1.5 s after (one run each, beside other load).
