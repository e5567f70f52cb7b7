# Corner cases of the clients

As of 0.6.0. The [reference](../../docs/reference/clients.md) has today's rules.

## Frames and queries

`frame.attrs` notes which numbers were integers. A column of doubles that is new, has been through a join, has gained rows or was read as integers is compared with the stored props before it is written, and a double leaves an equal integer as it is. To turn integers into doubles, write them with dtype `object`. `astype(float)` does it too, if the frame has the rows that it was read with, no new column and no changed double. A double that is a stored integer beyond 2^53, rounded, is refused.

Integers have 64 bits, and an overflow is an error. `sum` and `avg` add floats in no fixed order, but with twice their precision, so the last digit seldom varies. Strings are measured and ordered by code points. `=~` must match the whole string, and takes [RE2's syntax](https://github.com/google/re2/wiki/Syntax), which has no look-around or
back-references. With `(?i)`, it refuses the letters U+1C80 to U+1C88, and ranges that include them.
`exists()` takes a prop or one pattern.

## Java's threads

A thread that makes a blocking call writes and reads the socket itself, while the connection has at most eight calls under way and none of them is pipelined.
Other calls go by way of an I/O thread, and those that are made at about the same time share a message. With more than 64 under way on one I/O
thread, a call and its answer may each wait up to 1 ms for company; with fewer, nothing waits.
All clients of a process share one I/O thread for two cores at most. One that answers blocked callers less than 0.4 ms apart
polls for 0.2 ms before it sleeps, given three cores or more, so busy blocking callers can keep it on a core.

## Overload and failover

Once a transaction has waited there for 0.1 s, or 1,024 calls take over 0.3 s each, the Java client keeps new ones back, and sends them only as answers come.
It refuses one that it has kept for half of the timeout. From then on, until the backlog is shorter, it refuses them after a second.
Python's refuses none: for a second after such a wait, `commit_async` keeps only 64 under way.
A call that was refused after over half a second in the node's queue is tried again outside that budget: twice in Java, and until its timeout in Python.

| What happens | What the client does |
| --- | --- |
| A node leaves a small call, and then a ping, unanswered for twice its usual time, and 45 ms in all at least | Moves new work, small first requests and runs under 100 ms old to the nodes that hold the same shards. It waits longer if that recurs, and stays if the node has just had a queue, or has over 512 of its calls (128 in Python). A busy Java client keeps two of those nodes warm, each with one weak transaction in 1,024, or in 16 until a cold one has had 10,000. |
| A node's connection breaks, or it is silent for about 0.4 s | Sends new work elsewhere until the node answers again, and prefers the nodes that hold the same shards. |
| It is silent for 0.8 s | Also moves the calls that wait there. A call that has already waited in vain at two nodes waits longer at each further one. |
| It is silent on one connection, but answers on another | Takes the line for slow. Calls wait there for 40% of the timeout, or for all of it behind a large request. |
| A node answers pings, but not a small first request | Moves on after a quarter of the timeout, and from the next node after half of the rest, as long as there is a node that it has not tried. |
| A node reaches no replica of something that a weak read needs | Asks the other nodes for a fresh snapshot, and then each that refused for an old one. |
| A weak transaction is refused at a later read, because a cut splits its branch | Begins its repetition at a snapshot that all shards can serve, which may be old. Outside `run`, the next weak transaction that begins with the same entity or query counts as that. |
| A node answers, but has been cut off from the others for some seconds | Moves a fork, digest, sync or other call that has waited there for half a second, and a query that begins a strong transaction. |
| All of an idle client's connections have ended | Tries a node every second, so that it goes on learning of new ones. |

The client renews open transactions every 5 s for as long as it lives, also while compiled code holds Python's lock. In Python, one that is no
longer referred to is rolled back. Ctrl-C during a call either leaves the transaction whole or fails it; after an interrupted commit, `commit()` gives the outcome or `OutcomeUnknown`. A signal handler may call the client, or wait for threads that do. If it has interrupted a read or write of the connection that they need, that connection ends as if its node were lost.

## Bolt in a partition

| The node | What a driver sees |
| --- | --- |
| Freezes | It leaves the node after 20 s without a sign of life. A connection that it was just opening waits for its `connection_acquisition_timeout` |
| Stops in order | Open transactions finish, and `neo4j://` is sent elsewhere for new ones |
| Is cut off from a branch's shards | Strong transactions end within seconds. `neo4j://` is sent to the other side, and reads an old snapshot only once it has lost each node there. That takes its `connection_timeout` for each, if packets are dropped. `bolt://` reads it at once |
| Lacks only some of those shards, and hears the catalog | It keeps `neo4j://` to itself for that branch, until a weak transaction would be stale. It then sends the drivers of that machine that read weakly to the other side, in the same way. Their writes follow only if that transaction was begun for writing. Work that needs both sides is refused by each node in turn, which can outlast the driver's 30 s of retries once, and counts as having lost them. The machine's weak reads may then get an old snapshot, and are told its age |
| Reaches no replica of something that a weak read needs, such as what a fork inherits | It sends `neo4j://` to the other side, which serves an old snapshot if it has no fresh one. For a minute, that machine's tables for the branch name both sides |
