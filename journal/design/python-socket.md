# The Python client on a socket of its own

## The problem

At the night's pace a Python call cost about 1,400 µs, so 3,000 scenarios needed more cores than the nodes.
Each call woke gRPC's sender thread, its poller and our reader, and each of those ran cold.

## The design

A blocking caller writes the frame and waits on the socket itself. Two threads do what is left: one
sends what was queued, in batches, and one reads while replies are due and no caller listens.

| Problem | Choice | What else was considered |
| --- | --- | --- |
| Ctrl-C can land inside a read or write, and the bytes are then lost | That ends the connection. So the main thread uses the socket only while no other call or transaction depends on it | Swapping the signal handler around each step would displace handlers that compiled libraries install |
| A signal's handler may call the client while its thread is the reader | The reader is named by thread, so the nested call reads too | A lock would stall it until the timeout |
| Nobody reads an idle socket, so a commit could go out on a dead one and end as `OutcomeUnknown` | A poll before each send, and once a second | A thread that always waits is woken by every reply, which is the cost to be avoided |
| Compiled code can hold the interpreter past a lease | An idle gRPC connection still pings, and the node counts that for the session | TCP keepalive also answers for a stopped process |
| A weak reader's end took a packet of its own | It leaves with the next request, or after 0.1 s | A strong one's goes at once, since others may wait for it |

## Costs

Python's `ssl` gives up the interpreter's lock for every 16 KiB. Beside a thread that computes in
pure Python, a large message may so wait 5 ms for each record, where gRPC needed no lock. This was not measured.

An idle client hears that a node is draining up to a second later.
