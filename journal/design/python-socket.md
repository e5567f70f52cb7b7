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

## What real signals showed

Three things were worse than in 0.3.2, with `SIGALRM` in a loop of calls to one node. `test_interrupts.py` has a test for each.

| The handler | What happened | Cause | Now |
| --- | --- | --- | --- |
| Raises `TimeoutError` | The program saw 4 of 30 | It is an `OSError`, so it passed for a broken socket and the call was tried again | Only an error with a number is the socket's. It sees 30 of 30 |
| Waits for `commit_async()` | `OutcomeUnknown`, 4 of 4 | The interrupted thread was still named as the reader | The stream's own reader takes over from one that is overdue, within about a second |
| Joins a thread that commits | 3 of 4 failed or hung | The same, or the interrupted thread held the socket's lock | The main thread keeps off a socket on which another thread has made a blocking call |

A thread whose first call on a session comes during the handler can still meet that lock, and then [ends the connection](../bugs/clients/handler-waits-for-a-first-call.md).

## What it gained

`clients/python/time-calls`, with 0.3.2's client and this one in turn against the same three nodes over TLS, for 4 s each, on a machine with a load average of 30 to 45:

| µs of the client for a call | 0.3.2 | Now | Ratio of medians |
| --- | --- | --- | --- |
| At the night's pace | 2,302; 2,872; 2,089 | 582; 1,006; 666; 1,002 | 0.36 |
| Waiting for each | 1,020; 2,008; 917 | 327; 470; 233; 591 | 0.39 |
| 256 under way | 80; 114; 92 | 86; 90; 88; 93 | 0.97 |

An earlier pair, before some conversions were thinned, gave 0.46 at the night's pace. The noise is too large to credit the difference to them.
**Pipelined commits gained nothing**, since they already shared their wake-ups. Their profile is flat: a commit makes about 280 calls,
through the future, its two conditions, `Attempts` and the building of the request. Only a shorter way through those would help.

## Costs

Python's `ssl` gives up the interpreter's lock for every 16 KiB, where gRPC needed no lock. That [made large reads slow](../bugs/clients/large-read-beside-busy-thread.md).

An idle client hears that a node is draining up to a second later.

## A shorter way for pipelined commits

A request is now encoded once, and a commit that simply succeeded skips the loop of retries. With 256 under way, in turn on a busy machine, a commit took the client 67 to 74 µs in place of 82 to 92,
and one thread made 10,500 to 11,400 a second in place of 9,100 to 9,800. About 110 Python calls are left for a commit, and none stands out.

## Bursts

That profile was flat because each commit made decisions that its neighbours had just made: the node, its health, the deadlines, and the request's common fields.
Small blind commits that begin within 2 ms now share them. Any answer ends such a *burst*, since a later commit must be stamped above it. A commit that fails gets its own record of tries, and goes on as before.

Rounds of 256 commits against one node, on a machine with a load average near 100. The builds ran in turn, twice for each row; the baseline is ef4a378d.

| µs of the client for a commit, median round | Baseline | Before | After |
| --- | --- | --- | --- |
| Bursts, and a future's condition is made only when somebody waits | 216; 169 | 108; 77 | 74; 49 |
| Also: an edit is encoded when it is made, and transactions without options share their `Begin` | 89; 130 | 79; 46 | 26; 27 |

The rate rises less than the cost falls. A round of 256 now takes 9 ms of the client, and then waits about 6 ms for its last answers. Two ways to shorten that wait were tried against three nodes, and left out:

| µs a commit, in three runs | Elapsed | Processor |
| --- | --- | --- |
| Baseline | 115; 115; 123 | 91; 96; 103 |
| **Bursts** | 59; 59; 59 | 33; 35; 35 |
| A whole round counts as hurried, not only its first millisecond | 62; 62; 60 | 35; 36; 35 |
| The caller gives up the interpreter every 64 commits, so that they leave sooner | 80; 61; 60 | 43; 42; 40 |
| Both | 57; 61; 53 | 43; 43; 42 |
