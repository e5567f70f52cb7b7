# What a request can make a node hold

> Partly replaced. What a request holds after parsing is now drawn from [one budget](heap-budget.md).

## The problem

Requests were counted by their bytes on the wire. 471 gzipped watches of the health, which need no token, ran a
node of 512 MB out of memory. Reading the path from the socket to the lane showed three more ways in which
what is held exceeds what was counted.

| Way | Growth | Now |
| --- | --- | --- |
| A compressed health request | A thousandfold | Its plain size counts against the 1 KiB. |
| A compressed message was inflated and parsed to its end, although refused | To 96 MiB, eight times for a stream | Inflating stops at the refusal, and nothing is parsed. |
| Two bytes of protobuf become an object | About thirtyfold | The objects are counted before parsing. |
| gRPC buffers a window for each stream that is not being read, as while its token is checked | 4 MiB a stream | HTTP/2's own count of unread bytes is summed, with a budget for strangers and one for clients. |

## Options

- Refusing compression would have been simplest, but clients that turn it on would stop working.
- Counting the objects of every message puts a second pass on the hot path. A message of up to 4 KiB is
  instead charged as if it were all objects, until its lane takes it.
- Pausing a stranger's connection in place of closing it still leaves one read for each of thousands of connections.

With these, a node of 512 MB outlived 900 gzipped watches of 1 MB, and gzipped messages of 45 million empty requests.
The cost of the second pass on large messages was not measured.
