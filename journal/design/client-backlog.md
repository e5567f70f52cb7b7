# The queue of an overload stands in the client

## The problem

Cold nodes that were offered more than they could serve committed less and less. The simulation did not show it, because its client is not the real one.

I counted what the Java client did. Four cold nodes shared two cores, and 40 clients offered 5,000 commits and as many reads a second to 40 forks on one lane. In the third period of 5 s:

| | Before | After |
| --- | --- | --- |
| Requests that were served | 4,822 | 26,733 |
| Refused by a node | 8,573 | 0 |
| Timed out | 26,283 | 0 |
| Commits that had to be resolved | 10,661 | 0 |
| Transactions sent to another node than their leader | 15,461 | 0 |

The client had sent all that it got for two seconds, before it called the queue a standing one. A cold lane serves a tenth of that, and cannot even read and refuse the rest in time.
So calls timed out in its sockets. Each commit among them had to be resolved, which costs as much as making it. A client that had seen no commit for half a second took the node for cut off,
and went to its followers, which are colder still and must pass the work on.

**Wrong guess: the compilers are the cause.** They take 40% of the time, which lowers the capacity. But the rate fell from 433 to 245 while the code got warmer.

## Options

| Option | Verdict |
| --- | --- |
| Refuse earlier in the client | It had done that, and [refused calls that a failover had only delayed](../bugs/overload/refusals-after-a-kill.md) |
| Let the node count the time in the socket, and refuse more | Not built. Refusing is what it has no time for |
| A fixed window of calls | [Rejected earlier](overload.md): calls that are stuck on one shard fill it, and no size suits both a far client and a thousand near ones |
| **Keep new transactions back while the node reports a queue, and send them as answers come** | Nothing changes without a queue. A ping's answer also lets a few go, so stuck calls cannot stop the rest |

This is TCP's self-clocking. The node's replies already said how long the session's oldest request had waited, so the protocol is unchanged.
A transaction that is kept back has not begun: its attempt's time starts when it leaves, and it chooses its node again then. So it can safely wait for half of the timeout, and the rules for grace are gone.
A backlog that moves to another node starts there with two calls and doubles, since a successor is cold too. A node that has lately had a queue is no longer shunned for a timeout.

**Tried and dropped:** a ping's answer let as many go as were under way. In a stall of two seconds that doubles ten times. One run had 1,709 timeouts in 5 s with it, and the next at most 181 without.

**A fault on the way.** After a handover, those whose turn came went to the new leader, so the old one had nothing to answer, and the rest left at 40 a second. An unused turn now passes on.

## What it gained

Commits a second in each 5 s, on the same four nodes. Each row is one run on a shared machine.

| Offered | Client | 0 s | 5 | 10 | 15 | 20 | 25 | 30 | 35 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000 | Before | 433 | 315 | 245 | 456 | 1,450 | 2,903 | 3,673 | 4,943 |
| 5,000 | After, with the doubling | 734 | 1,688 | 2,699 | 5,221 | 4,411 | 5,542 | 5,027 | 4,386 |
| 20,000 | After | 259 | 644 | 1,076 | 3,104 | 4,883 | 5,224 | | |

## What stays

A cold lane that shares a core with its compiler has a third of its later capacity for 10 to 15 s. What is offered beyond that for longer than half of the timeout is still refused.
A lasting overload is now shed after 5 s instead of 2, so its first answers are later.
